// Waits out a suspension in workflow code. That hands each result on late, and encodes the arguments again, so only
// the fence's own activities do it, and the replay of what a release before 0.5.0 ran. Its timing must not change.
import {
  ActivityFailure,
  type ActivityInput,
  type ActivityOptions,
  ApplicationFailure,
  LocalActivityDoBackoff,
  type LocalActivityInput,
  scheduleActivity,
  scheduleLocalActivity,
  sleep,
} from "@temporalio/workflow";
import { type Lineage, pauseMs, waitSummary } from "./lineage.js";

/** A wait and a repeat come through the interceptors as new calls. `known` has their lineages, by their arguments. */
function marked(known: WeakMap<object, Lineage>, args: unknown[], lineage: Lineage): unknown[] {
  const copy = [...args];
  known.set(copy, lineage);
  return copy;
}

export function repeatActivity(
  known: WeakMap<object, Lineage>,
  { activityType, args, options, typeInfo }: ActivityInput,
  lineage: Lineage,
  first: Promise<unknown>,
): Promise<unknown> {
  const waiting: ActivityOptions = {
    taskQueue: options.taskQueue,
    startToCloseTimeout: "30s",
    retry: { maximumInterval: "10s" },
    summary: waitSummary,
  };
  const { inputTypes } = typeInfo ?? {};
  return untilResumed(
    first,
    () => scheduleActivity(activityType, marked(known, args, lineage), options, typeInfo),
    (wait) => scheduleActivity(activityType, marked(known, args, { ...lineage, wait }), waiting, { inputTypes }),
  );
}

export function repeatLocalActivity(
  known: WeakMap<object, Lineage>,
  { activityType, args, options, typeInfo }: LocalActivityInput,
  lineage: Lineage,
  first: Promise<unknown>,
): Promise<unknown> {
  const again = () => scheduleLocalActivity(activityType, marked(known, args, lineage), options, typeInfo);
  return untilResumed(first, again).catch((error) => {
    const retry = error instanceof LocalActivityDoBackoff && error.backoff.originalScheduleTime;
    if (retry) known.set(retry, lineage);
    throw error;
  });
}

/** Returns an activity's result, and runs it again for as long as it fails with SUSPENDED, after a pause and `wait`. */
export async function untilResumed(
  first: Promise<unknown>,
  again: () => Promise<unknown>,
  wait?: (waits: number) => Promise<unknown>,
  pause = (waits: number) => sleep(pauseMs(waits)),
): Promise<unknown> {
  for (let attempt = first, waits = 1; ; attempt = again(), waits++) {
    try {
      return await attempt;
    } catch (error) {
      const failure = error instanceof ActivityFailure ? error.cause : error;
      if (!(failure instanceof ApplicationFailure && failure.type === "SUSPENDED")) throw error;
    }
    await pause(waits);
    await wait?.(waits);
  }
}
