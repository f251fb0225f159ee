// Stands between the SDK and Temporal's core, where calls are commands and results are jobs. The SDK encodes each call
// when it is made, and settles its own promise in the history's order. Only commands are held back or sent again here.
// See journal/bugs/temporal/temporal-timer-beats-finished-activity.md.
import { compileRetryPolicy, defaultPayloadConverter, msToTs, type Payload } from "@temporalio/common";
import {
  type ActivateInput,
  CancellationScope,
  type ConcludeActivationInput,
  getExternalWorkflowHandle,
  patched,
  sleep,
  workflowInfo,
} from "@temporalio/workflow";
import { failureMark, type Lineage, pauseMs, waitSummary, withLineage } from "./lineage.js";
import type { Watches } from "./pauses.js";

export type Command = ConcludeActivationInput["commands"][number];
export type Job = NonNullable<ActivateInput["activation"]["jobs"]>[number];
type Resolution = NonNullable<NonNullable<Job["resolveActivity"]>["result"]>;

/** The SDK numbers its own activities from 1. */
const firstOwnSeq = 2 ** 30;
/** How many bytes of arguments one workflow task sends again. Temporal terminates a workflow whose task sends 4 MB. */
const room = 2 ** 20;

/** One call of an activity by the workflow, which takes a further attempt after each suspension. */
interface Call {
  /** The SDK's number for the call, and the number that the core now knows it by. */
  seq: number;
  sentAs: number;
  lineage: Lineage;
  /** The SDK's command, once it has made it. */
  command?: Command;
  /** "held" while the core has no attempt, and "waiting" while it has the activity that only waits. */
  state: "held" | "sent" | "waiting";
  waits: number;
  cancelled: boolean;
  /** Makes a local activity's next pause. */
  pause?: () => Promise<void>;
}

export class ActivityRelay {
  readonly #bySeq = new Map<number, Call>();
  readonly #outbox: Command[] = [];
  /** A local activity's late retry is a new call, which is known by an object that it brings along. */
  readonly #retries: WeakMap<object, Lineage>;
  readonly #watches: Watches;
  #nextSeq = firstOwnSeq;
  #resent = { task: 0, bytes: 0 };
  #recording: { task: number; done: Promise<unknown> } | undefined;

  constructor(retries: WeakMap<object, Lineage>, watches: Watches) {
    this.#retries = retries;
    this.#watches = watches;
  }

  /** Follows the call that the SDK is about to make. With `recordFirst`, it starts once its task is in the history. */
  follow(seq: number, lineage: Lineage, recordFirst: boolean): void {
    const call: Call = { seq, sentAs: seq, lineage, state: recordFirst ? "held" : "sent", waits: 0, cancelled: false };
    this.#bySeq.set(seq, call);
    if (recordFirst) void this.#recorded().then(() => this.#release(call, "sent"));
  }

  /**
   * A workflow task that fails is run again, maybe with further events, so until it is in the history a local activity's
   * count may go to another call. A signal to a workflow that does not exist fails at once, where the shortest timer
   * can take a second.
   */
  #recorded(): Promise<unknown> {
    const { historyLength, firstExecutionRunId } = workflowInfo();
    if (this.#recording?.task !== historyLength) {
      const nobody = getExternalWorkflowHandle(`rootfence-nobody-${firstExecutionRunId}`);
      const sent = CancellationScope.nonCancellable(() => nobody.signal("rootfence: a local activity is about to run"));
      this.#recording = { task: historyLength, done: sent.catch(() => {}) };
    }
    return this.#recording.done;
  }

  /** Returns what the core is to get, in place of one of the SDK's commands. */
  pass(command: Command): Command[] {
    const scheduled = this.#bySeq.get((command.scheduleActivity ?? command.scheduleLocalActivity)?.seq ?? 0);
    if (scheduled) {
      scheduled.command = command;
      return scheduled.state === "held" ? [] : [command];
    }
    const kind = command.requestCancelActivity ? "requestCancelActivity" : "requestCancelLocalActivity";
    const call = this.#bySeq.get(command[kind]?.seq ?? 0);
    if (!call) return [command];
    call.cancelled = true;
    // The core answers for an attempt that is cancelled before it has left, as it does for any other.
    this.#release(call, "sent");
    return [...this.released(), { ...command, [kind]: { seq: call.sentAs } }];
  }

  /** Returns the commands that are no longer held back. */
  released(): Command[] {
    return this.#outbox.splice(0);
  }

  /** Reports whether the SDK is to get the job, which then has the SDK's number. */
  admits({ resolveActivity: resolved }: Job): boolean {
    const call = this.#bySeq.get(resolved?.seq ?? 0);
    if (!call || !resolved?.result) return true;
    const { result } = resolved;
    if (call.sentAs !== call.seq) this.#bySeq.delete(call.sentAs);
    if (!call.cancelled && call.state === "waiting" && result.completed) {
      call.lineage = { ...call.lineage, note: noteIn(result) };
      call.state = "held";
      this.#release(call, "sent");
      return false;
    }
    if (!call.cancelled && isSuspension(result)) {
      call.state = "held";
      // The server retries the activity that waits, so a wait of any length adds the same few events to the history.
      // It does not retry local activities, so these wait with pauses alone.
      const next = call.command?.scheduleActivity ? "waiting" : "sent";
      call.waits++;
      if (next === "sent") call.pause ??= this.#watches.pausesFor(call.lineage);
      const pause = call.pause ?? (() => sleep(pauseMs(call.waits)));
      void CancellationScope.nonCancellable(pause).then(() => this.#release(call, next));
      return false;
    }
    if (result.backoff?.originalScheduleTime) this.#retries.set(result.backoff.originalScheduleTime, call.lineage);
    this.#bySeq.delete(call.seq);
    resolved.seq = call.seq;
    return true;
  }

  /** Calls from many workflow tasks can meet a suspension together, so their repeats may need several too. */
  #takeRoom({ command }: Call): boolean {
    const size = (command?.scheduleActivity?.arguments ?? []).reduce((sum, { data }) => sum + (data?.length ?? 0), 0);
    const task = workflowInfo().historyLength;
    const used = this.#resent.task === task ? this.#resent.bytes : 0;
    if (size > 0 && used > 0 && used + size > room && patched("rootfence-spreads-repeats")) return false;
    this.#resent = { task, bytes: used + size };
    return true;
  }

  #release(call: Call, state: "sent" | "waiting"): void {
    if (call.state !== "held") return;
    if (call.waits > 0 && !call.cancelled && !this.#takeRoom(call)) {
      void this.#recorded().then(() => this.#release(call, state));
      return;
    }
    call.state = state;
    if (!call.command) return; // The SDK's command is yet to come, and will pass.
    if (call.waits > 0) call.sentAs = this.#nextSeq++;
    this.#bySeq.set(call.sentAs, call);
    this.#outbox.push(state === "waiting" ? waitFor(call) : attemptAt(call));
  }
}

function attemptAt({ command, sentAs: seq, waits }: Call): Command {
  if (command?.scheduleActivity) return { ...command, scheduleActivity: { ...command.scheduleActivity, seq } };
  // The time that a suspension has taken does not count against the activity's timeout.
  const afresh = waits > 0 && { originalScheduleTime: undefined };
  return { ...command, scheduleLocalActivity: { ...command?.scheduleLocalActivity, ...afresh, seq } };
}

/** Returns a second activity of the same type, which the worker does not run. */
function waitFor({ command, sentAs: seq, lineage, waits: wait }: Call): Command {
  const { activityId, activityType, taskQueue, headers, arguments: args } = command?.scheduleActivity ?? {};
  return {
    scheduleActivity: {
      ...{ seq, activityId, activityType, taskQueue, arguments: args },
      headers: withLineage(headers ?? {}, { ...lineage, wait }),
      startToCloseTimeout: msToTs("30s"),
      retryPolicy: compileRetryPolicy({ maximumInterval: "10s" }),
    },
    userMetadata: { summary: defaultPayloadConverter.toPayload(waitSummary) },
  };
}

/** Finds the note that a wait has returned. It is quoted text in the encodings that a converter may choose. */
function noteIn({ completed }: Resolution): string | undefined {
  return /"(\d+ [^"\\]+)"/.exec(textOf(completed?.result))?.[1];
}

function isSuspension({ failed }: Resolution): boolean {
  const failure = failed?.failure?.activityFailureInfo ? failed.failure.cause : failed?.failure;
  const { type, details } = failure?.applicationFailureInfo ?? {};
  // The mark is plain text in every encoding that the worker's converter may have chosen.
  return type === "SUSPENDED" && textOf(details?.payloads?.[0]).includes(failureMark);
}

/** An empty payload's data may be a plain array, which the decoder refuses. */
function textOf(payload: Payload | null | undefined): string {
  return payload?.data?.length ? new TextDecoder().decode(payload.data) : "";
}
