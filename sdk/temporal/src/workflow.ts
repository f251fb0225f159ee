// Runs in the workflow's sandbox, and passes the lineage to all that the workflow starts.
// A change to the commands that it makes breaks the replay of running workflows.
import {
  ActivityFailure,
  type ActivityOptions,
  ApplicationFailure,
  type Headers,
  LocalActivityDoBackoff,
  patched,
  scheduleActivity,
  scheduleLocalActivity,
  sleep,
  type WorkflowInterceptors,
  type WorkflowOutboundCallsInterceptor,
  workflowInfo,
} from "@temporalio/workflow";
import { type Lineage, lineageAt, readLineage, spawnChildType, withLineage } from "./lineage.js";

/** Temporal calls this once for each run. */
export function interceptors(): WorkflowInterceptors {
  let startHeaders: Headers = {};
  let activities = 0;
  // A wait, a repeat and a local activity's late retry each come through the interceptors as a new call.
  // They are known by an object that they bring along.
  const known = new WeakMap<object, Lineage>();

  function ownLineage(): Lineage | undefined {
    const given = readLineage(startHeaders);
    return given && lineageAt(given, workflowInfo().workflowId);
  }

  function nextActivity(type: string): Lineage | undefined {
    const own = ownLineage();
    // The run's id changes at a reset, so what a workflow does again after one has new carriers, and is no replay.
    return own && { ...own, activity: `${type} ${workflowInfo().runId}/${++activities}` };
  }

  function marked(args: unknown[], lineage: Lineage): unknown[] {
    const copy = [...args];
    known.set(copy, lineage);
    return copy;
  }

  const outbound: WorkflowOutboundCallsInterceptor = {
    // The child's carrier is spawned first, so that each of its runs finds its own token in its header.
    startChildWorkflowExecution(input, next) {
      const start = (lineage?: Lineage) => next({ ...input, headers: withLineage(input.headers, lineage) });
      const own = ownLineage();
      // Earlier histories lack the spawn.
      if (!own || !patched("rootfence-child-token")) return start(own);
      const child = { ...own, workflows: [...own.workflows, input.options.workflowId ?? ""] };
      const options = { startToCloseTimeout: "1m", retry: { maximumInterval: "1m" } } as const;
      const spawn = () => scheduleLocalActivity(spawnChildType, [child], options);
      return untilResumed(spawn(), spawn).then((lineage) => start(lineage as Lineage));
    },
    continueAsNew: (input, next) => next({ ...input, headers: withLineage(input.headers, ownLineage()) }),

    // A suspension is waited out with a second activity of the same type, which the worker does not run.
    // The server retries that one, so a wait of any length adds the same few events to the history.
    scheduleActivity(input, next) {
      const { activityType, args, options, typeInfo } = input;
      const lineage = known.get(args) ?? nextActivity(activityType);
      const first = next({ ...input, headers: withLineage(input.headers, lineage) });
      if (!lineage || known.has(args)) return first;
      const waiting: ActivityOptions = {
        taskQueue: options.taskQueue,
        startToCloseTimeout: "30s",
        retry: { maximumInterval: "10s" },
        summary: "waiting for rootfence resume",
      };
      const { inputTypes } = typeInfo ?? {};
      return untilResumed(
        first,
        () => scheduleActivity(activityType, marked(args, lineage), options, typeInfo),
        (wait) => scheduleActivity(activityType, marked(args, { ...lineage, wait }), waiting, { inputTypes }),
      );
    },

    // The server does not retry local activities, so these wait with timers.
    scheduleLocalActivity(input, next) {
      const { activityType, args, options, typeInfo } = input;
      if (activityType === spawnChildType) return next(input);
      const lineage = known.get(args) ?? known.get(input.originalScheduleTime ?? args) ?? nextActivity(activityType);
      const first = next({ ...input, headers: withLineage(input.headers, lineage) });
      if (!lineage || known.has(args)) return first;
      const again = () => scheduleLocalActivity(activityType, marked(args, lineage), options, typeInfo);
      return untilResumed(first, again).catch((error) => {
        const retry = error instanceof LocalActivityDoBackoff && error.backoff.originalScheduleTime;
        if (retry) known.set(retry, lineage);
        throw error;
      });
    },
  };

  return {
    outbound: [outbound],
    internals: [
      {
        activate(input, next) {
          // This sees the header before any of the workflow's code runs, handlers and other interceptors included.
          startHeaders = input.activation.jobs?.[0]?.initializeWorkflow?.headers ?? startHeaders;
          next(input);
        },
      },
    ],
  };
}

/**
 * Returns an activity's result, and runs it again for as long as it fails with SUSPENDED. In between come a pause and
 * then `wait`. Without the pause, another root's SUSPENDED would fill the history within minutes.
 */
async function untilResumed(
  first: Promise<unknown>,
  again: () => Promise<unknown>,
  wait?: (waits: number) => Promise<unknown>,
): Promise<unknown> {
  for (let attempt = first, waits = 1; ; attempt = again(), waits++) {
    try {
      return await attempt;
    } catch (error) {
      const failure = error instanceof ActivityFailure ? error.cause : error;
      if (!(failure instanceof ApplicationFailure && failure.type === "SUSPENDED")) throw error;
    }
    await sleep(1000 * 2 ** Math.min(waits - 1, 9));
    await wait?.(waits);
  }
}
