# A detached child gets its carrier in the task that starts it

## The problem

The interceptors hold a child's start back until a local activity has spawned its carrier. A child with the close policy `ABANDON` should outlive its parent,
but the parent could close while the start was held. In an outage that [lost the child](bugs/temporal/outage-loses-detached-child.md), silently and under default settings.

For a suspension, release 0.7.0 started such *overdue* children after the parent's code had returned, and closed the run one workflow task later.
A run then outlasted its code, and Temporal accepted things that no code would see. Signals were handed to the next run, updates were refused, and a panic's policy was read by reflection.
Three regressions stayed open: a lost [signal](bugs/temporal/detached-childs-start-loses-signal.md), a lost [update](bugs/temporal/closing-run-loses-running-update.md) and a lost [cancellation](bugs/temporal/closing-cron-run-loses-cancel.md).

## Options

| option | result |
|---|---|
| Start the child at once, without a carrier | A prototype passed the four cases. But such a child failed after its rebind, although it was certified as rebound |
| Spawn in the task that starts the child, and fail that task for a passing refusal | A prototype of fifteen lines of Go passed the four cases. After a suspension of 100 s the run went on 27 s late. Alone, it loses children: see below |
| The same, and stay open for one more task if a child has not started | Not built. It is the moment of 0.7.0 again, with its three losses |
| **The same, and fail the task of a run that would close before its child has started** | Chosen |

## The wrong guess

We took the second option for the whole fix, since the four cases passed. They look at signals, updates and cancellations, and only the outage's looks at the child, whose parent sleeps after the start.

A task that is tried again has all the events that came meanwhile. A workflow that starts a child at one signal, does not await the start, and returns at another signal
does both in one task after the resume. Temporal starts no child of a closed run. With the second option alone, handlers-close-loses-detached-child and panic-loses-detached-child showed their bugs again.

Temporal alone loses that child too, if its worker is away for both signals. But a suspension lasts much longer than a worker's restart, and 0.7.0 kept the child.
So a close is now refused while a detached child has not started. If an earlier task has sent the start, the next try goes through. Otherwise the run stays open, and the failure says to await the start.
Nothing of a failed task is recorded, so mended code goes on with every signal. A request to cancel lifts the refusal, which also lets the sweeper end a revoked run.

## What it costs

- The whole run stands still during a suspension or an outage, updates included, and Temporal's pauses between tries grow.
- A workflow that closes in the task that starts a detached child now needs a person, also with no suspension. It used to complete, and its child never ran.

## Earlier histories

A version marker precedes the first such spawn of a run. Go's SDK keeps a replay's answer for the rest of the run, which would have left a long-lived run on the old path for good.
So each child of the old kind changes the marker's name, and a run changes over at its next child. TypeScript's `patched` does that by itself.

`overdue.go` and `overdue.ts` keep what a replay needs: the late close, and the reading of signals that were handed on. No new close takes that path.
The handing on of signals, the refusal of updates and the reflection are deleted. A run that an old worker has left in the last task of such a close drops the signals of that moment.

Ten histories that the workers of 0.7.0 recorded are in test/integration/temporal/testdata. The case upgrade-loses-held-detached-child hands a run with a held child from such a worker to a new one, in both languages.
No stored history covers a late close after a Go panic. One was tried once: a new worker replayed it for a query, and after a reset to its last task it failed the run with the same panic.

## Many children at once

On a crowded machine, 300 detached children in one task started within 10 s in both languages. Of 1,000, a Go worker had started 321 and 430 after 75 s, and one of 0.7.0 had started 272, since tasks timed out in both releases.
A TypeScript worker had started 904, after one task had failed for want of a carrier. Those runs were not followed to their ends.
