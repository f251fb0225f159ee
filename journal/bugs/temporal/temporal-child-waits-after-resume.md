# A child's start waited up to 512 s after a resume

Status: fixed in part.

Found by reading the interceptors. It costs time, and no answer is wrong. A local activity waited in the same way.

**Cause.** A child's carrier is spawned in a local activity, which Temporal's server does not retry. So the workflow waited with timers, which double up to 512 s.

**Fix.** From the fifth on, a pause is a *watch*: an activity of the fence's own, on the workflow's task queue, whose timeout is the pause's length.
The server retries it every 10 s at most, and it succeeds at the resume. If no worker runs it, it times out as the timer would have fired.
A run's calls share one watch. At most three watches [that had nothing to wait for](temporal-third-suspension-waits.md) end a call's pauses early, so that another root's `SUSPENDED` cannot fill the history.
What release 0.4.0 ran keeps its timers.

| other way | against |
|---|---|
| a lower limit | Each round adds about five events. With pauses of 30 s, 100 waiting children fill a history in under an hour, and Temporal then ends the workflow |
| a signal from the sweeper, or a watch beside the timers | An event that arrives as the workflow closes makes Temporal repeat the task, and its local activities |
| a worker for watches inside the sweeper | Go's SDK panics on a client that is wrapped, and a long poll would keep a Node.js process from ending |

**Cost.** A long pause has up to one more event. A watch spawns the carrier of the call that began it, even if that is cancelled meanwhile, and after a run's first answered watch also one named `resumed`.
A worker that does not know the watch's type fails it every 10 s, and logs that.

**Test.** The scenario `long suspension`, in test/integration/temporal, for both languages.

## After a restart, and at a suspended service

In Go only a workflow can reach the worker's registry, so a worker that has just started fails every watch, and the pause runs to its end.
One attempt made that failure end the watch, which gave the worker a workflow task, and so registered the type. A second watch followed at once.
It mended the case, and was undone: a worker of 0.6.0 follows the same failure with a timer, and [the run could then never be replayed](old-worker-breaks-waiting-workflows-replay.md).
The change is now behind a marker, so the watches of earlier runs replay as they ran. The cost is that a worker of 0.6.0 fails the tasks of a run in which a newer one has begun a watch.
test/cases/mcp-temporal/temporal-child-waits-after-resume.py tests the restart. It goes by time, so it runs by hand.

A watch also [sees the suspensions of services](suspended-service-terminates-wide-workflow.md).

## With no worker for the watch

The pause ran to its end on a task queue with no worker for activities, and in Go if those workers ran no fenced workflow. The sweeper hears of each root's suspension anyway. In the two sweeps after a resume it now completes the watch of that root's runs, if no worker has taken it.
The workflow makes no new command, so every history replays. The cost is two `DescribeWorkflowExecution` calls for each run of a resumed root.
test/cases/mcp-temporal/temporal-child-waits-without-activity-worker.py tests this by hand, and `TestOnlyAResumeEndsAWatchThatNoWorkerHasTaken` in CI.

## What stays open

Such a pause still runs to its end if a service was suspended, or if no sweeper saw both the suspension and the resume. For a service, the sweeper would have to describe every run of the namespace, and revokes would wait behind that.
test/cases/mcp-temporal/temporal-local-activity-waits-after-services-resume.py shows it. It reads from the history whether the pause timed out, so it needs no clock.
