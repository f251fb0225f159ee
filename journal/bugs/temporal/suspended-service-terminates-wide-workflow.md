# A service's suspension filled a waiting workflow's history

Status: fixed.

Found by a tester of the connectors. 100 activities with arguments of 36 kB waited for 141 s, and Temporal terminated the workflow at 50 MB of history.

**Cause.** A wait learned of the resume by spawning a carrier, which a service's suspension does not refuse. So every wait ended at once, and every round added two copies of the arguments and a carrier.

**Fix.** A wait reads the suspensions of services and of its root, and the server retries it outside the history. It spawns only if its first root is suspended, revoked or unreadable, since another root may hold the carrier. Only the activity's side has changed, so histories replay.

A refusal does not say which service made it, because it may have passed through any of the user's servers. To wait for every service of the token would stall an activity behind one that it does not use. So while only some are suspended, a wait ends when one of them resumes, and otherwise after 15 s, then 5 minutes, then eight times as long each time. Two days take five rounds.

**Cost.** A worker with waits lists the suspensions at most once in a second. At first [a resume between two waits was missed](activity-waits-for-unrelated-service.md).

**Test.** test/cases/connectors/suspended-service-terminates-wide-workflow.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it. The first takes three minutes, and runs by hand. resume_test.go and resume.test.ts test the rule for several services.
