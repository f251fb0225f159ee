# A workflow that completed under a suspension never started its detached child

Status: fixed.

Found by a tester of the connectors. The parent started a child with `ABANDON`, slept for 5 s and completed.

**Cause.** The start was held until the resume, and nothing looked at held starts when the run closed.

**Fix.** Before it closes, the run starts such children without a carrier. They get one after the resume, and their activities wait until then. To keep the parent open until the resume would have lost every signal that it got meanwhile.

**Cost.** The run closes one workflow task later, as it would if its code waited for the start, and [a signal in that moment](detached-childs-start-loses-signal.md) goes unread unless the run continues as new. Such a child [cannot outlive its parent's carrier](child-of-full-root-is-lost-despite-rebind.md).

**Test.** test/cases/connectors/suspension-loses-detached-child.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it.

**A close from a TypeScript handler** lost the child at first, because the main function would run on while that close was held. `Endings` now holds it, starts the child, and meanwhile drops every command but the children's starts and the answers to queries and updates. Such a close also asks the cluster whether the workflow is revoked. test/cases/connectors/handlers-close-loses-detached-child.py and closed-workflow-acts-after-childs-start.py test this.

**A Go workflow's panic** lost the child under `FailWorkflow`. Under the default policy a start would be a command that [mended code does not make](mended-panic-cannot-replay.md), and the SDK has no API that shows the policy.
But the task of a local activity points at its worker. So a panic beside such a child runs one that does nothing, and the guard reads the policy from that task by reflection. If the SDK's private types change, the child is lost as before.
test/cases/connectors/panic-loses-detached-child.py and mended-panic-beside-held-child.py test the two policies.

**A second child** whose spawn was refused while the first was being started was never started early, and kept its parent open until the resume. Found by reading the change. Both languages now start such a child too. test/cases/connectors/second-detached-child-holds-parent.py tests this.
