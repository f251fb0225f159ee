# Serving only from version 7

**Problem.** The code had 216 mentions of versions in 118 files. About a hundred kept a request from a running program of version 5 or 6. Each change to the path of a call would have had to keep them right, and version 8 adds its own.

**Choice.** `LowestVersion` is 7. A leader's Role therefore never runs below it, and its checks could go, as could those of the APIs. Every rule under `Apply` stays, since old entries are replayed for good.

| for data at version 5 or 6 | why not |
|---|---|
| start on it with no ceremony | an operator who restarts one node at a time would lose the quorum at the second node, because a new node does not count an older one's answers |
| refuse it, and require release 0.7.0 first | stored data must open in every later release |
| **refuse it until `adopt` has run, as for older data** | chosen: the first node says what to do, and nothing has changed |

**What had to stay, against the first guess.**

- The client still holds back a change to a service from a cluster below version 7. A leader of an old release stores a request as it comes, and its members then stop for good. One rule replaced a table of fields.
- A map below version 7 does not name the members that are leaving, and an adopted cluster keeps such a map until every node has answered. `isLeaving` asks the recorded version.
- `adopt` had two rules that named the lowest version, and meant version 5: when a directory began to name its cluster, and when proxies began to keep replaced keys.
- The control group's check for a rollback discounts revokes of keys, which version 6 made on disks in doubt. No leader does that now, so its script and mutant became a test of the stored state.

**What a second reader found.** While a node that is not adopted holds the map back, the others reported "adopted" to their peers, and such a report has no standbys or lineage.
Nobody asked such a leader for a pass, so a member of five could not restart while another was gone, though it could at version 6. A group that has risen now reports version 7.
A map from below version 5 still cannot, so automatic repair is off under it, as it was before. `test/cases/run adopted-member-gets-no-pass` shows the first.

**Tests.** Five cases, one Temporal test and ten small tests only ran older programs beside new ones, or only checked that a feature was refused below its version. They are gone.
Twenty-one cases upgraded 0.6.0's or 0.5.0's data one node at a time. They now stop, adopt and start the cluster, and assert what they did before.

**Left.** The greeting between replicas keeps its forms from below version 7. A cluster that was just adopted still speaks them, and they tell a node that a member needs `adopt`.
