# Older data is adopted offline, and nobody guesses whose it is

## The problem

A data directory of release 0.4.0 or earlier names no cluster. Raft takes entries with equal terms and indexes for equal, so another cluster's directory could join a group, lead it, and replace confirmed rows.
Release 0.5.0 let such directories join while the cluster served, and tried to tell foreign ones by comparing logs. That took three files, two forged Raft messages, two flags hidden in a version number, and a way to set a whole disk aside while running.

We knew that it could not be finished. After six fixes, two scripts still had a foreign disk lead, three had a healthy group wait for a vouch, and one had an upgrade fail for want of room, since the proof often took a snapshot.
Two logs that share no position cannot be compared, and then no guess is right.

## Options

| option | result |
|---|---|
| A seventh fix of the comparison | Each earlier one had traded a loss for a stall. Not tried |
| `upgrade prepare`: change a key in the running old cluster, so that every node writes a `control.state`, and then upgrade one node at a time | A prototype of +27 and -535 lines refused both foreign disks. But it keeps about 75 checks that serve only mixed clusters of versions 3 and 4 |
| Serve only at version 5 or later, and adopt older data offline | **Chosen.** It deletes the same code and those checks. A cluster below version 5 is down once, for a restart |

## The design

A node starts on a directory with stores only if that names its cluster, and the cluster is known to have reached version 5. `rootfence adopt` supplies both as empty files, and touches nothing else.

| the directory | `adopt` |
|---|---|
| names another cluster, in its mark or its `control.state` | refuses |
| names this cluster | takes it |
| names none | needs `--own-data`. If the node's map is at version 5 already it refuses, since that cluster named every directory before it rose |

## What the first plan missed

**A cluster of 0.5.0 can be held back at version 4,** by one old or silent node. Its other directories are named, so the name alone would have let them start. The new program would then lead, and commit version 5, at which the old members exit.
So the map's recorded version counts too. `Map.ClusterVersion` cannot tell it, since it never answers below the lowest, which is why `RecordedVersion` exists.
The map can be lost, and the node then falls back to its first one. The second file, `serves-version-5`, keeps such a node from asking for adoption again.

**`control.state` can lie.** Release 0.5.0 saves its own cluster's state into any directory that has none, before it has judged the log. A foreign disk that it had halted on would therefore name this cluster.
Only that release leaves a `last-batch` file without a name, so such a directory counts as naming none.

**An operator may adopt one node while the others run on,** from the habit of rolling upgrades, or give the new program an empty directory. No offline check sees that.
So an answer to a poll counts for nothing if its sender has a log and reports a version below 5. The new node waits, and says why.

**The version in an answer could not simply go.** The prototype always sent 1. A short replica of 0.5.0 takes such an answer to cover nothing, and would have waited through a rolling upgrade.
Always sending 5 is worse: a node of 0.5.0 that has not claimed its directory sets it aside on hearing that. So a node sends its map's version, and 2 while that is below 5, a number that no other program sends with a log.
The two flags are gone. A number that has them is just one that does not count.

One stall is left, and only in the middle of an upgrade from 0.5.0. If a node of 0.5.0 has lost its `control.state`, its first map is older than version 5, and the control group has no leader, upgraded members wait for it. Upgrading and adopting that node ends the wait.

## A key that was replaced under 0.4.0

The claim is that no program can mask such a key. One proxy had an earlier key and another never did, and their disks are equal. As its second reader I looked for any place that differs.

| place | why it does not help |
|---|---|
| The credential file | The rotation overwrote it. Its time of change also moves with any other edit, and a mounted secret is always new |
| Stored answers | They were masked before they were kept. A mask shows that some secret was there, and not its text |
| The control state and the audit log | They have the file's path, and never its content |
| The old process, before it stops | It has the key in memory, unless it has restarted since. No call tells it. It would mask a guess that an upstream quotes, but a key cannot be guessed |
| The upstream's answer | A bare key looks like any id |

The argument stands. The best is to ask, and the stop gives a moment that cannot be skipped: `adopt` refuses a node with a proxy until the operator adds `--former-keys-handled`.

## The second reading

| tried, on real processes | result |
|---|---|
| One node of each tier is adopted too early. `status` says only that it "waits to hear from" its members, so the operator vouches | **All four old nodes exited** within three seconds, and every group was down. Now `status` names the old members, and a vouch is refused while one still answers. One that has been silent for two seconds can be passed, like any dead member |
| Only the authority is adopted | **`status` said version 5** of a cluster at version 4, which is the number that chooses the way to upgrade. It now shows the recorded one |
| `dev` on a directory of 0.4.0 | It names `adopt` for the nodes, and no file but the logs changes |
| A proxy's node starts on a foreign disk of 0.5.0, or on its own of 0.4.0, with another credential | Refused, and no byte changes, although the proxy is built before the check |
| `adopt` on a running node, and going back to 0.4.0 and then 0.5.0 after `adopt` | The first is refused, and the second works |
| Two of three authority nodes run 0.5.0 without their `control.state`, and all restart | The new node waited briefly, and all were ready within eight seconds |

A node that is adopted too early still serves its API, and may send an old leader a field of version 5. Nodes refuse a request with a field that they do not know, so I left that. I did not try each call.

I tried two more ways to mask a replaced key. Masking all that has the present key's shape would damage ids, and miss a key of another shape. Asking the upstream for its old keys needs an API that none has.
So the argument stands. But only `adopt` asks, and a cluster that went from 0.4.0 to version 5 under 0.5.0 never runs it. The guide now says so.

## Tests

- `test/upgrade` runs the data of all five releases, stopped and killed. For the first four, it first requires that each node refuses to start and leaves every byte as it was. `adopt_test.go` has the foreign and unnamed directories.
- `test/integration/rolling` has `TestANodeThatIsAdoptedTooEarlyStaysOutOfItsGroups`, `TestAClusterThatWasHeldBackIsAdopted` and `TestAKeyThatWasReplacedBeforeTheAdoptionIsAskedFor`, each on the real earlier programs.
- `TestOlderDataIsRefusedUntilItIsAdopted` has each standing of a directory.
