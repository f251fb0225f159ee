# A workflow that completed under a suspension never started its detached child

Status: fixed in part.

Found by a tester of the connectors. The parent started a child with `ABANDON`, slept for 5 s and completed.

**Cause.** The start was held until the resume, and nothing looked at held starts when the run closed.

**Fix.** Before it closes, the run starts such children without a carrier. They get one after the resume, and their activities wait until then. To keep the parent open until the resume would have lost every signal that it got meanwhile.

**Cost.** The run closes one workflow task later, as it would if its code waited for the start, and a signal in that moment goes unread. Such a child [cannot outlive its parent's carrier](child-of-full-root-is-lost-despite-rebind.md).

**Test.** test/cases/connectors/suspension-loses-detached-child.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it.

**A close from a TypeScript handler** lost the child at first, because the main function would run on while that close was held. `Endings` now holds it, starts the child, and meanwhile drops every command but the children's starts and the answers to queries and updates. Such a close also asks the cluster whether the workflow is revoked. test/cases/connectors/handlers-close-loses-detached-child.py and closed-workflow-acts-after-childs-start.py test this.

**What stays open.** A Go workflow that panics under `FailWorkflow` loses the child. A workflow cannot see its worker's policy, and under the default one a start would be a command that [mended code does not make](mended-panic-cannot-replay.md). test/cases/connectors/panic-loses-detached-child.py shows it.
