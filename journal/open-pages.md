# Console pages that stay open

## The problem

Trying the console in a browser showed pages that said something false. Most had one cause: a page stopped refreshing once its own subject could no longer change, although what it said also depended on the rest of the cluster.
A final certificate never changes, but its root can be authorized again. A finished revoke stays finished, but "Still live: 1 root" does not stay true.

## The options

| option | result |
|---|---|
| Print "as of" on each page, and stop | An operator leaves a page open during an incident to watch it |
| Push changes from the node | It needs a stream for each kind of page, for a few readers |
| No page stops. A settled one asks every two to five seconds | Chosen |

Every loop rests at least as long as its refresh took. A search may read every epoch, so the list of roots rests ten times as long as its search took.
New roots go below the rows that are shown, up to 100, so that a click never meets another root. A preview shows its roots' present states and keeps its count, so that nobody confirms another number than they read.

## The other faults

- **"Blocked" stayed green for 20 s on a frozen node.** That answer needs every shard, so the page did not wait for it, and so the page's warning about slow answers did not cover it.
  Waiting would let one silent shard freeze the revoke's progress. It now has a loop of its own, which takes the answer back after three seconds of silence.
- **A carrier's calls were "none" while its service was silent.** They are now "not known", or "at least" so many.
- **Nobody was told that another key had ended their suspension.** The page remembers its key's suspension and the last one that it ended itself. It cannot name the other key, since a revoker may not read the audit log.
- **A limited key was told that no root matched.** See [Input that nearly means something](near-misses.md#roots-beyond-a-limited-key).

## A second reading

With every authority process paused, "Blocked" was taken back within seven seconds, and came back with the nodes. An incident's page gained a later root.
Two pages were still silent about a root that came to match: a preview, which went on saying that no live root had the labels, and a revoke that waited for a permit, which can last for hours.
Both now name such roots, from a loop of their own, so that a silent shard holds up neither the question nor the progress.

The scenarios are in test/integration/console/current.test.js.
