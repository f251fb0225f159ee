# `status` and `safe-to-restart` took a node that answers for fit

Status: fixed.

**Found by** testers of the operator's tools and of disks, as three bugs. `status` was healthy and `safe-to-restart` said yes, and the restart then stopped a group:

| bug | the other member |
|---|---|
| safe-to-restart-beside-stopping-node | had got SIGTERM, and was letting a slow call end |
| safe-to-restart-with-broken-link | could not reach the third |
| stalled-disk-safe-to-restart | had a stalled disk |

**Cause.** A member was judged by its answer, and by its distance from the leader. An idle follower writes nothing, and sends nothing to another follower.

**Fix.** An inspection has a second round (`admin/fitness.go`). Each node that answered appends to its log and asks the nodes that it shares a group with, and reports what took over 2 s.
It also says whether it is stopping. `status`, restarts, moves, growth and new addresses share that judgement. A move or a new partition also refuses a node that is low on disk.

**Cost.** Each `status` costs every node one sync, and one message for each of its peers. With a stalled disk or a broken link it takes 2 s longer. A node of release 0.4.0 tries nothing.

**Tests.** `TestAnInspectionTriesEachDiskAndLink`, and new rows of `TestRestartObstacles` and `TestChecksOfAMove`.

**Not taken.** Reporting the log's recent delay misses a stall on an idle node. Probing in the background would call a node unreachable for seconds after it is back.
