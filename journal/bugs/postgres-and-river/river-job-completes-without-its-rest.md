# A River job completed without the rest of its worker

Status: fixed. See [riverguard makes River's client](../../river-client-wraps-every-worker.md).

Found by reading the middleware. A worker outside `OnlyAct` paid in `Act`, got a 503, and returned before it shipped. A person found the payment and settled the permit as `committed`.
The job then completed, with nothing shipped. An unmarked error after a successful `Act` did the same.

**Cause.** The next delivery took any `committed` receipt for the whole worker's success.

**Fix.** A run that calls `Act` and stops with an error notes its attempt in the job's metadata. If that attempt's receipt says that it is done, the job is cancelled with a message.
It cannot run again, since that would repeat `Act`, and the code before it. A mark in the permit's reference would not do, since the person may give their own.

**Limit.** A worker that dies notes nothing, and a twin row has no note. There `committed` is the person's word on the whole job.
So it is for a worker that fails before `Act`: settled as `committed`, its job completes with no `Act`. The middleware cannot tell it from a worker that has no `Act`, whose job must complete then.

**Cost.** Such jobs need a person to do the rest.

**Test.** `TestAJobDoesNotCompleteWithoutTheRestOfItsWorker`, in test/integration/river.
