# An activity waits for a service that it never calls

Status: fixed.

Found by a tester of the changes to the Temporal connectors, before their release. Two of a token's three services were suspended, and the activity's own was resumed just after its second refusal. It had not been tried 45 s later, where 0.6.0 goes on within seconds. By the code the wait lasts about 5 minutes, after a third refusal 43 minutes, and after a fourth nearly 6 hours.

**Cause.** A wait sees a resume only by comparing two of its own attempts, so it misses one that comes between the refusal and its first attempt.

This came with [the waits that cost no history](suspended-service-terminates-wide-workflow.md).

**Fix.** A wait that ends while services are suspended returns a note, and the workflow puts it into the next wait's header, which no replay compares. The note lists those services, so a resume between two waits is seen.
The note also counts the waits that ended without a resume, and only those make the next wait longer. A service that hears of a resume late, or a second suspension of the root, therefore costs about 15 s.
To list the services in the refusal would have needed a call to the cluster within the activity's own timeout.

**Cost.** While only some services are suspended, each attempt of a wait also reads its root. Without a note every such wait lasts about 15 s, and only the pauses between waits grow, as in 0.6.0. That is so under a workflow worker of 0.6.0, and for an activity whose converter takes no text.

**Test.** test/cases/connectors/activity-waits-for-unrelated-service.py, and typescript-activity-waits-for-unrelated-service.py beside it.
