# A handover ends calls as unknown while every disk is slow

Status: open.

**Found by** a tester of replicas and disks. Each sync of every sink took 450 ms, and the leader got SIGTERM under a light load. In about half of the runs some calls ended as `OUTCOME_UNKNOWN`. [A handover](../../../docs/operating.md#restarting) should let the calls under way end, and the known limit names only slow links.

**Cause.** It is not established. A call takes some seconds on such disks, which is about as long as `quiesceLimit` in `handover.go`.

Release 0.6.0 showed it in two of eight runs. This release also gave some unknown outcomes before the stop, which 0.6.0 did not.

No fix has been tried.

**Test.** [The case](../../../test/cases/disks/slow-disks-spoil-handover.py).
