# A retried Python node that had left its subgraph's stream orders twice

Status: fixed.

**Found by** a tester of the adapters. An async node with the default retry policy read its subgraph's stream of progress events, and raised at one. The subgraph's node that had sent the event was a plain function, and placed its order a second later. Half a second after the failure the retry began the subgraph anew, its first step worded the choice differently, and the API got both orders. The run ended with no error. The guide says that a wrapped node's keys survive a retry, and that a subgraph resumes once it has written. Here it begins anew while its write is still to come. A reader that uses `stream` was right in the same scene.

**Cause.** Since beff8ddd a slot is `paused` while its stream waits for its reader, and `must_resume` goes by `has_acted` at the moment of the retry. But a stream of `custom` events yields while the subgraph's node runs, and closing `astream` does not end a plain node's thread. That thread writes after the new beginning was chosen, and the new beginning's differing write is a new effect.

The SDK of 0.6.0 has it too. It was right at c204225b and until beff8ddd, where the subgraph resumed and the API got one order.

**Fix.** The state `paused` is gone, so a subgraph whose stream was left resumes in a retry.

**Cost.** [The bug that it had fixed](node-that-leaves-stream-skips-subgraphs-step.md) is open again.

**Test.** [The case](../../../test/cases/adapters/left-stream-doubles-running-write.py).
