# One upgraded node, and then a clean stop and start of all, needs a vouch

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Found by** a test of replication on real processes: test/cases/disks/clean-stop-after-canary-wants-vouch.py.
Most groups had no leader until the node that stopped last was vouched for. No row was lost.

**Cause.** The first node is proven, but it stopped first, so it lacks the next leader's first entry and cannot lead.
It would compare nothing, so [the unproven others may not lead it](foreign-disk-leads-after-restart.md).

**Until that later fix.** Each small fix would let another cluster's disk lead, or would leave some groups waiting for the same vouch. None of these was built.

| option | why not |
|---|---|
| The proven member compares a sample too | A leader that has checkpointed has only a snapshot to send, which would replace the one store that is known to be right |
| It sends digests | It reads no entry before its checkpoint. It may have none of an idle group, or only those of a foreign log that a snapshot replaced |
| The two unproven members lead if they agree | So do two disks of another cluster |
| The proven member fetches the entries that it lacks, if they are empty, and then leads | It may be safe, but it is a new way to extend a log, outside Raft |

To avoid it, finish the upgrade one node at a time.
