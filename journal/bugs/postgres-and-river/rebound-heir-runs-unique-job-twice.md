# A unique job runs twice in the root that its duplicate was rebound to

Status: fixed.

**Found by** a tester of the connectors, with River. An agent inserted a duplicate of a sibling's unique job. The agent and that insert's carrier were rebound, and the first root was revoked. The agent inserted the job again, and two invoices were made under the new root. A unique job is to be unique within its root (R7), and one that was rebound with its parent is to count for that parent's inserts.

**Cause.** `holds` asks only about the row's present carrier, which has ended, and not about its heirs. So the insert makes a second row, and the first row then passes to the rebound heir.

At c204225b the first row is cancelled and one invoice is made. Release 0.6.0 has no heirs either. It began with 39b54ed9.

**Fix.** `holds` asks about the waiting heirs too, so the insert is a duplicate of the first row. `checkStandIn` [accepts it](advised-cancel-loses-heirs-job.md), since that heir is live. A row now keeps one heir for each parent and root, so a rebound parent's new carrier is not taken for its old one.

**Cost.** A rebound parent's unique insert makes up to one more call to the cluster for each waiting heir.

**Test.** [The case](../../../test/cases/connectors/rebound-heir-runs-unique-job-twice.py).
