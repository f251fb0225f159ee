# A River worker's error after a successful Act was dropped

Status: fixed.

A tester of the clients had a worker commit with `Act`, and then return `ResultLost` or `Finished` about its mail. The row was `committed`, and the job completed with its mail unsent.

**Cause.** Once `Act` had answered, `lastWord` settled with that answer, whatever the worker said afterwards. Two of our tests asserted this.

**Fix.** A marked error after a successful `Act` settles as `unknown`, with `Act`'s reference. The job is cancelled with the worker's message, because another run would repeat `Act`.

The tester also suspected that a status declared as not processed frees a whole worker's key. It did: the row said that nothing was done, though the worker's other code had run.
`Act` had a list of its own of the answers that free a key. It now asks `guard.Classify`, with the service's declarations.

**Cost.** None in speed. Such jobs now need a person's look.

**Tests.** `TestAWorkersAnswerDecidesTheJobAndThePermit` and `TestADeclaredStatusDoesNotUndoWhatTheRestOfAWorkerDid`, in test/integration/river.
