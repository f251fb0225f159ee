# A workflow loses a signal as it continues as new, if a suspension has held back its detached child

Status: fixed, by [starting such a child in its own task](../../a-detached-child-starts-in-its-task.md). The rest of this entry is from before that.

**Found by** a tester of the connectors. A workflow drained its signals and continued as new, while a suspension held back the start of a child with the policy `ABANDON`. A signal came during that workflow task. Temporal accepted it, and neither run's code got it. Go and TypeScript both do this. Without the suspension, Temporal refuses the close and repeats the task with the signal. The guide says that a suspension only delays work, and the interceptors' own rule is that a live workflow closes in the task in which its code has returned. The case pauses the worker for a moment to place the signal, and a busy inbox needs no pause.

**Cause.** `startOverdue`, in `detached.go` and `children.ts`, waits until the child has started. That takes a further workflow task, so the first one completes with no close, and any signal up to the second is delivered to code that has already returned.

It is new since 0.6.0, which delivers the signal and loses the child.

**Fix.** Once a run has begun to start such children, its code gets no further signal. If the run continues as new, the next run gets those signals first, in order. Go passes them in a header. TypeScript appends their arguments to the next run's own, which takes them off again, since a codec does not encode headers.
An update in the same moment was accepted, and its change was lost with the run's state. It is now refused with `UNAVAILABLE`.

**Cost.** Such a signal loses its own headers. A next run that a worker of 0.6.0 or of the other language begins does not get the signals, and after a TypeScript run it sees further arguments. Signals are handed on only while they and the arguments fit in 1.5 MB.

**What this first fix left.** A run that completes or fails has no next run, so its signal goes unread.
Temporal starts no child of a run that has closed, and a run that is open accepts signals. So a child that is held until the close cannot be started without this moment, and the other choices are worse:

- Not to start the child, as in 0.6.0, loses it every time. A signal is lost only if it comes within two workflow tasks.
- To start every detached child at the first refusal would leave it [without a token of its own](child-of-full-root-is-lost-despite-rebind.md), even if its parent waits for the resume. Such a child can be rebound alone on 0.6.0.
- To start it from a client would make it no child, and a task that is tried again could not take the start back.
- To refuse the signal is not possible. Temporal accepts a signal without asking the worker, unlike an update. To fail the workflow task would replay the same history, in which the code has returned before the signal. To fail the run would deliver no signal either, and would report finished work as failed.

**Test.** [The case](../../../test/cases/connectors/detached-childs-start-loses-signal.py).
[Another](../../../test/cases/connectors/closing-run-loses-update.py) tests the update and the order, and [a third](../../../test/cases/connectors/completing-run-loses-signal.py) shows what stays open.
