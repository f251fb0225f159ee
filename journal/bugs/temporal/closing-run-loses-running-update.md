# An update that finishes while its run closes reports success and loses its change

Status: fixed, by [starting such a child in its own task](../../a-detached-child-starts-in-its-task.md). The rest of this entry is from before that.

**Found by** a tester of the Temporal connector, by reading. An update's handler waited for the start of an `ABANDON` child, which a suspension held back. The workflow continued as new without waiting for the handler. The update succeeded, and the next run lacked its change. The case is in Go; TypeScript was not tried.

**Cause.** [A run that starts a held child](detached-childs-start-loses-signal.md) closes one workflow task after its code has returned. It refuses new updates meanwhile, but a handler that was already running goes on. The next run's arguments are fixed by then. So the bug came with that fix, before which the child was lost.

No fix has been tried. `ExecuteUpdate` could fail an update that ends in that phase, but its handler may have had effects, so the error must not advise sending it again. A workflow avoids the loss by awaiting `AllHandlersFinished` before it returns.

**Test.** [The case](../../../test/cases/connectors/closing-run-loses-running-update.py).
