# A rebound unique job runs twice once its first carrier is stopped

Status: fixed.

**Found by** a tester of the connectors, with River. An agent was rebound together with its unique job, and the first root was revoked. The agent inserted a duplicate, which the row kept. The job's first carrier was stopped, and the agent inserted the job once more. That insert made a second row, and both rows acted under the new root. The River guide says that a unique job is unique within its root, and that a parent's duplicates count as one.

**Cause.** The row keeps its key of the first root, and `followRebinds` uses that key only if `holds` finds a live carrier that has been rebound to the new root. An heir that was born under the new root was never rebound, so it does not count, although the job passes to it.

It is new since 0.6.0, where the stopped job is cancelled and the other acts once. It is older than ae0e5ccb.

**Fix.** `holds` also counts a live carrier that was born under the new root, whether it waits as an heir or has taken the job over.

**Cost.** None.

**Test.** [The case](../../../test/cases/connectors/stop-after-rebind-runs-unique-job-twice.py).
