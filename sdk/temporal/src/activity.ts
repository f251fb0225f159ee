// Gives an activity its token, and tells Temporal what a refusal means.
import { AsyncLocalStorage } from "node:async_hooks";
import { createHash, randomUUID } from "node:crypto";
import { CompleteAsyncError, type Context } from "@temporalio/activity";
import { ApplicationFailure } from "@temporalio/common";
import type { ActivityInboundCallsInterceptor } from "@temporalio/worker";
import { Voided } from "rootfence";
import { type Carriers, causesOf, EndedToken, mayPass, reasonAmong } from "./carriers.js";
import {
  cancelReason,
  failureMark,
  isRevokedType,
  type Lineage,
  lineageAt,
  readLineage,
  watchType,
} from "./lineage.js";
import { checkResumed } from "./resume.js";
import { CopiedHeader } from "./seal.js";

/** The running activity's carrier. Its token is an error if the manifest had no room for it. */
const running = new AsyncLocalStorage<{ token: string | Error; name: string } | undefined>();

/**
 * Returns the token of the running activity, which is the same in all its attempts. It is empty if
 * the activity is exempt, or its workflow was started outside withParent. It throws TOO_LARGE if the manifest is full.
 */
export function activityToken(): string {
  const token = running.getStore()?.token ?? "";
  if (token instanceof Error) throw token;
  return token;
}

/**
 * Returns the key for one of the running activity's effects. All its attempts get the same, and no other activity
 * does. With a constant key, an upstream would take two activities that send the same request for one.
 */
export function activityKey(name: string): string {
  const carrier = running.getStore();
  return carrier ? `${name}-${createHash("sha256").update(carrier.name).digest("hex").slice(0, 32)}` : name;
}

export function activityInterceptor(
  carriers: Carriers,
  { exempt, hasOutputType }: { exempt: boolean; hasOutputType: boolean },
  context: Context,
): ActivityInboundCallsInterceptor {
  const { activityType, attempt, workflowExecution } = context.info;
  const workflowId = workflowExecution?.workflowId ?? "";
  return {
    async execute(input, next) {
      const lineage = readLineage(input.headers);
      if (!lineage || (exempt && !lineage.wait)) return running.run(undefined, next, input);
      if (activityType === isRevokedType) {
        // Endings cannot decode a result, so its question has a header, and "revoked" is a failure.
        if (await isRevoked(carriers, lineage)) throw ApplicationFailure.nonRetryable(cancelReason, "REVOKED");
        return;
      }
      const name = lineage.activity ?? "";
      const spawned = carriers
        .workflowToken(lineageAt(lineage, workflowId))
        .then((workflow) =>
          lineage.child ? carriers.spawn(workflow, name, "task") : carriers.spawnActivity(workflow, name),
        )
        .finally(heartbeatMeanwhile(context));
      if (lineage.wait || activityType === watchType) {
        const note = await awaitResume(spawned.then((token) => checkResumed(carriers, token, lineage, context)));
        if (activityType !== watchType) return hasOutputType ? completeUntyped(context, note) : note;
        // A watch says that it has had to wait.
        return attempt > 1 ? true : undefined;
      }
      try {
        const token = await spawned.catch((error) => {
          // The root is live, and an activity that takes no token needs no place in its manifest.
          if (reasonAmong(error, "TOO_LARGE")) return error as Error;
          throw error;
        });
        return await running.run({ token, name }, next, input);
      } catch (error) {
        throw endingRetries(error);
      }
    },
  };
}

/**
 * Keeps a slow cluster from using up the activity's heartbeat timeout before its code has begun, until the function that
 * it returns is called. Each heartbeat repeats the last attempt's details, or it would erase them.
 */
function heartbeatMeanwhile(context: Context): () => void {
  const { heartbeatTimeoutMs, heartbeatDetails } = context.info;
  if (!heartbeatTimeoutMs) return () => {};
  const timer = setInterval(() => context.heartbeat(heartbeatDetails), heartbeatTimeoutMs / 4);
  return () => clearInterval(timer);
}

/** Fails for as long as the check finds a suspension. */
async function awaitResume(check: Promise<string | undefined>): Promise<string | undefined> {
  try {
    return await check;
  } catch (error) {
    // After a revoke too the activity runs again, and learns what became of its earlier effects.
    if (reasonAmong(error, "REVOKED", "TOO_LARGE")) return;
    if (!reasonAmong(error, "SUSPENDED")) throw endingRetries(error);
    throw ApplicationFailure.create({ message: (error as Error).message, type: "SUSPENDED", category: "BENIGN" });
  }
}

/** The worker would pass a wait's result through its activity's output type, which may refuse it. A client does not. */
async function completeUntyped(context: Context, note: string | undefined): Promise<void> {
  try {
    await context.client.activity.complete(context.info.taskToken, note);
  } catch {
    return; // The type may accept an empty result. If not, the wait is retried.
  }
  throw new CompleteAsyncError();
}

/** The local activity that returns a child's own lineage. */
export function spawnChild(carriers: Carriers, parent: Lineage, id: string, name: string): Promise<Lineage> {
  return carriers.startChild(parent, id, name).catch((error) => {
    throw endingRetries(error);
  });
}

/** The local activity that returns the lineage of a child that has no carrier yet. */
export async function unenteredChild(carriers: Carriers, parent: Lineage, id: string, name: string): Promise<Lineage> {
  try {
    return carriers.unenteredChild(parent, id, name);
  } catch (error) {
    throw endingRetries(error);
  }
}

/** The local activity that reports whether a workflow's carrier has ended. */
export async function isRevoked(carriers: Carriers, lineage: Lineage): Promise<boolean> {
  try {
    const token = await carriers.workflowToken(lineage);
    await carriers.checkHeld(token).catch((error) => {
      if (isAnswer(error) || mayPass(error)) throw error;
      // The worker's key is refused. A spawn needs none, and a new name is refused after a revoke.
      return carriers.spawn(token, `asked ${randomUUID()}`, "call");
    });
    return false;
  } catch (error) {
    if (!isAnswer(error)) throw error;
    return reasonAmong(error, "REVOKED") !== undefined;
  }
}

/**
 * Reports whether an error settles if a workflow is revoked.
 * A workflow whose token can never work has no child that could act either.
 */
const isAnswer = (error: unknown) => finalType(error) !== undefined;

function finalType(error: unknown): string | undefined {
  const isFinal = error instanceof CopiedHeader || error instanceof EndedToken;
  return isFinal ? error.reason : reasonAmong(error, "REVOKED", "SUSPENDED", "TOO_LARGE");
}

/** Marks the errors that Temporal must not retry. The workflow waits out SUSPENDED, and spends no attempts. */
function endingRetries(error: unknown): unknown {
  // A suspension or a revoke has stopped a voided effect. The next run learns which.
  const isVoided = causesOf(error).some((cause) => cause instanceof Voided);
  const type = finalType(error) ?? (isVoided ? "SUSPENDED" : undefined);
  return type ? ApplicationFailure.nonRetryable((error as Error).message, type, failureMark) : error;
}
