# An activity waits for a service that it never calls

Status: open.

Found by a tester of the changes to the Temporal connectors, before their release. Two of a token's three services were suspended, and the activity's own was resumed just after its second refusal. It had not been tried 45 s later, where 0.6.0 goes on within seconds. By the code the wait lasts about 5 minutes, after a third refusal 43 minutes, and after a fourth nearly 6 hours.

**Cause.** A wait sees a resume only by comparing two of its own attempts, so it misses one that comes between the refusal and its first attempt.

**What stays open.** This came with [the waits that cost no history](suspended-service-terminates-wide-workflow.md). They stay, since the bug that they mended had workflows terminated. No fix was tried. The refusal could carry the list of suspended services for the first attempt to compare. A resume of any other of the token's services ends the wait.

**Test.** test/cases/connectors/activity-waits-for-unrelated-service.py is expected to fail.
