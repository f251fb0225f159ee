# A workflow drops an accepted request to cancel, and acts after the resume, if a suspension has held back its detached child

Status: fixed.

**Found by** a tester of the connectors. A workflow continued as new while a suspension held back the start of a child with the policy `ABANDON`. An operator cancelled the workflow during that task, and Temporal accepted the request. The next run knew nothing of it, made its payment after the resume, and completed. Go and TypeScript both do this. Without the suspension the workflow ends as cancelled and pays nothing. The guide says that a suspension only delays work, and its limits name only signals and updates. To suspend a root, cancel one workflow and resume is an ordinary order of steps. The case pauses the worker for a moment to place the request.

**Cause.** `startOverdue` closes the run one workflow task after its code has returned. The request to cancel reaches that later task, whose close is decided already. `closing.go` and `closing.ts` handed signals on to the next run, but no cancellation.

It is new since 0.6.0, which cancels the workflow and loses the child.

**Fix.** If a request to cancel comes after the code has asked to continue as new, the run ends as cancelled. A run that has completed or failed keeps its result. Only a run that starts overdue children is affected, so the histories of 0.6.0 replay as before.

**Cost.** The workflow's code has returned, so it can neither clean up after that request nor ignore it. The signals of that moment have no next run to go to.

**Test.** [The case](../../../test/cases/connectors/closing-run-loses-cancel.py).
