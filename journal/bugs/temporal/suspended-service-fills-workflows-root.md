# A service's suspension filled a workflow's root with probes

Status: fixed.

Found by a tester of the connectors. 300 waiting activities added 1,200 carriers in 22 s, and the workflow failed with `TOO_LARGE` after the resume.

**Cause.** It is that of [the full history](suspended-service-terminates-wide-workflow.md), which also has the fix and its cost.

**Test.** test/cases/connectors/suspended-service-fills-workflows-root.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it. The first runs by hand.
