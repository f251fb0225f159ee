# The finished runs without a certificate had never been finished

## The problem

One collapsed run of `real-fleet` ended with "a revoke or a stop has no final certificate", 506 times. Its generator was 84 s late. The revoke of a finished run is [patient](finished-runs.md), and nobody asks for it, so a fetch that its leader forgot would stay lost.

## Two wrong guesses

- **A lost fetch.** Every way out of a patient fetch queues the leaf again. No test held that, so there is one now: a third of the calls between groups time out, and answers come late. Afterwards just the roots with an open permit are pending. The test fails if a failed fetch is not queued again.
- **Permits that the generator left open** when it gave up. That would keep a root pending, and rightly. It was not the cause.

## The cause

A cut of the workload on six crowded cores collapsed in the same way, with 265 such roots among 266 that had finished. The example was "first revoked" just as the drill stopped waiting.
A second collapse asked the cluster about each of its 282 such roots. **All were live.**

When the drill stops waiting, its late effects all end at once. A full root finishes after its last effect, so hundreds of them finished then, with a context that had ended. The drill recorded each `Finish` as sent, and never sent it.
It now records none that it cannot send. The run still fails, because the drill had to stop waiting.

The record of the run with 506 is gone, so that it had the same cause is an inference. A `Finish` that is under way when the drill gives up can still be reported in this way.
