// Holds a child's start back until it has its own carrier, and keeps a revoked parent from ending a rebound child.
import {
  ApplicationFailure,
  CancellationScope,
  condition,
  patched,
  scheduleLocalActivity,
  workflowInfo,
} from "@temporalio/workflow";
import {
  cancelReason,
  isRevokedType,
  type Lineage,
  spawnChildType,
  unenteredChildType,
  withLineage,
} from "./lineage.js";
import type { Watches } from "./pauses.js";
import type { Command, Job } from "./relay.js";
import { untilResumed } from "./repeats.js";

const ownOptions = { startToCloseTimeout: "1m", retry: { maximumInterval: "1m" } } as const;
/** The core's number for that parent close policy. */
const abandon = 2;

/** Returns a child's own lineage. A release before 0.5.0 paused with timers alone. */
export function spawnChild(
  parent: Lineage,
  id: string,
  carrier: string,
  pause?: () => Promise<void>,
): Promise<Lineage> {
  const spawn = () => scheduleLocalActivity(spawnChildType, [parent, id, carrier], ownOptions);
  return untilResumed(spawn(), spawn, undefined, pause) as Promise<Lineage>;
}

export const unanswered = "rootfence did not say whether this workflow is revoked, so its task is tried again";

const noCarrier = "rootfence has given a detached child no carrier yet, so this task is tried again";
const earlyClose =
  "this workflow would close before its detached child has started, and Temporal would drop that child; " +
  "await the child's start before closing, or cancel the workflow";

/** The options of a local activity that asks the cluster once, within one workflow task. */
export function questionOptions(): { scheduleToCloseTimeout: number; retry: { maximumAttempts: number } } {
  return { scheduleToCloseTimeout: Math.ceil(workflowInfo().taskTimeoutMs / 4), retry: { maximumAttempts: 1 } };
}

interface Start {
  /** Returns the lineage with which an overdue child can start before it has a carrier. */
  unentered?: () => Promise<Lineage>;
  command?: Command;
  /** Set once the start may go. Without its own lineage the child is about to be cancelled, or is refused. */
  ready?: { own?: Lineage };
}

/** Marks the runs that ask the cluster before they cancel a child. Release 0.6.0 began that. */
const asksFirst = "rootfence-asks-before-cancel";

/** A child's cancellation that waits to hear whether this workflow is revoked. */
interface Cancellation {
  command?: Command;
  fate: "undecided" | "send" | "drop";
}

export class ChildRelay {
  readonly #held = new Map<number, Start>();
  readonly #cancellations = new Map<number, Cancellation>();
  /** The children whose starts have gone to the core, until they end. */
  readonly #running = new Set<number>();
  /** The running children that this run's close would end. */
  readonly #bound = new Set<number>();
  /** The detached children that Temporal has yet to start, unless they are cancelled. */
  readonly #unstarted = new Set<number>();
  /** The detached children of an earlier release whose starts have met a suspension, until they have started. */
  readonly #overdue = new Map<number, Start>();
  /** Set once the run is closing, from when a child is started as soon as it is overdue. */
  #startsOverdue = false;
  /** The question that decides the cancellations, while it is open. */
  #asking: Promise<void> | undefined;
  #cancelRequested = false;
  #swept = false;
  /** Set once an activity has failed with REVOKED. A child's failure shows nothing, since it may have other roots. */
  #metRevoked = false;
  #closed = false;
  /** Fails this workflow task. It is thrown outside the workflow's code, where no setting can make it fail the run. */
  #failure: Error | undefined;

  get hasBound(): boolean {
    return this.#bound.size > 0;
  }

  /** Whether a close would end a child, and has not been through `spare`. */
  get needsSparing(): boolean {
    return this.hasBound && !this.#closed;
  }

  /** Whether a close that is replayed or under way has overdue children to start. */
  get hasOverdue(): boolean {
    return this.#overdue.size > 0 && (this.#startsOverdue || workflowInfo().unsafe.isReplaying);
  }

  /** Whether the run's close is decided, and has had to wait for overdue children. */
  get closesLate(): boolean {
    return this.#startsOverdue;
  }

  get knowsOfRevoke(): boolean {
    return this.#swept || this.#metRevoked;
  }

  /**
   * Holds back the start of a detached child, which has the close policy ABANDON. Its parent may close in any later
   * workflow task, which would lose that start. So the child gets its carrier in this task, or else this task fails.
   * See journal/a-detached-child-starts-in-its-task.md.
   */
  holdInTask(seq: number, parent: Lineage, id: string, carrier: string): void {
    const start: Start = {};
    this.#held.set(seq, start);
    const scope = CancellationScope.current();
    scheduleLocalActivity<Lineage>(spawnChildType, [parent, id, carrier], questionOptions()).then(
      (own) => {
        start.ready = { own };
      },
      (cause) => {
        const failure = applicationFailureIn(cause);
        if (scope.consideredCancelled || (failure?.nonRetryable && failure.type !== "SUSPENDED")) start.ready = {};
        else this.#failure = new Error(noCarrier, { cause });
      },
    );
  }

  /** Holds back any other start that the SDK is about to make, until its carrier has been spawned. */
  hold(seq: number, parent: Lineage, id: string, carrier: string, watches: Watches): void {
    const start: Start = {
      unentered: () => scheduleLocalActivity(unenteredChildType, [parent, id, carrier], ownOptions),
    };
    this.#held.set(seq, start);
    const pause = watches.pausesFor({ ...parent, activity: carrier, child: true });
    void spawnChild(parent, id, carrier, () => {
      const isDetached = start.command?.startChildWorkflowExecution?.parentClosePolicy === abandon;
      if (isDetached && this.#held.has(seq) && !this.#overdue.has(seq)) {
        this.#overdue.set(seq, start);
        if (this.#startsOverdue) void CancellationScope.nonCancellable(() => startUnentered(start));
      }
      return pause();
    })
      .catch(() => undefined)
      .then((own) => {
        start.ready = { own };
      });
  }

  /**
   * Holds back the cancellation of the child that the SDK is about to start, since the workflow may be revoked by then
   * and not know it yet. See journal/steps-move-with-their-parent.md.
   */
  watchCancellation(seq: number, own: Lineage): void {
    const scope = CancellationScope.current();
    if (!scope.cancellable) return;
    // This runs before the SDK's own handler, which makes the command.
    scope.cancelRequested.catch(() => {
      if (this.#swept || this.#closed || !this.#running.has(seq) || !patched(asksFirst)) return;
      this.#cancellations.set(seq, { fate: "undecided" });
      this.#asking ??= CancellationScope.nonCancellable(async () => {
        const fate = (await this.#isRevoked(own, () => this.#metRevoked)) ? "drop" : "send";
        for (const one of this.#cancellations.values()) if (one.fate === "undecided") one.fate = fate;
        this.#asking = undefined;
      });
    });
  }

  /** Returns what the core is to get, in place of one of the SDK's commands. */
  pass(command: Command): Command[] {
    if (isClose(command)) this.#refuseEarlyClose();
    const { startChildWorkflowExecution: child } = command;
    const start = this.#held.get(child?.seq ?? 0);
    if (start) {
      start.command = command;
      if (child?.seq && child.parentClosePolicy === abandon) this.#unstarted.add(child.seq);
      return [];
    }
    const seq = command.cancelChildWorkflowExecution?.childWorkflowSeq ?? 0;
    this.#unstarted.delete(seq);
    if (this.#held.has(seq)) return [...this.#release(seq), command];
    const cancellation = this.#cancellations.get(seq);
    if (cancellation) {
      cancellation.command = command;
      return [];
    }
    // The sweeper judges each child by its own carrier.
    return seq && this.#swept ? [] : [this.#noted(command)];
  }

  /**
   * Fails the task of a run that is about to close, if that would lose a detached child. A task that is tried again has
   * all the events that came meanwhile, so it may both start the child and close the run. To stay open for the start
   * instead would accept signals that no code will act on.
   */
  #refuseEarlyClose(): void {
    if (this.#unstarted.size === 0 || this.#cancelRequested || this.#startsOverdue) return;
    if (!workflowInfo().unsafe.isReplaying) this.#failure = new Error(earlyClose);
  }

  /** Returns the commands that are no longer held back. Call it after `pass` has seen all of an activation's. */
  released(): Command[] {
    if (this.#failure) throw this.#failure;
    const commands = [...this.#held].flatMap(([seq, { ready }]) => (ready ? this.#release(seq) : []));
    for (const [seq, { command, fate }] of this.#cancellations) {
      if (fate === "undecided") continue;
      this.#cancellations.delete(seq);
      if (command && fate === "send" && this.#running.has(seq)) commands.push(command);
    }
    return commands;
  }

  #release(seq: number): Command[] {
    const { command, ready } = this.#held.get(seq) ?? {};
    const start = command?.startChildWorkflowExecution;
    if (!start) return [];
    this.#held.delete(seq);
    const headers = withLineage(start.headers ?? {}, ready?.own);
    return [this.#noted({ ...command, startChildWorkflowExecution: { ...start, headers } })];
  }

  #noted(command: Command): Command {
    const start = command.startChildWorkflowExecution;
    if (start?.seq) this.#running.add(start.seq);
    if (start?.seq && start.parentClosePolicy !== abandon) this.#bound.add(start.seq);
    return command;
  }

  note(job: Job): void {
    const { resolveChildWorkflowExecution: ended, resolveChildWorkflowExecutionStart: began } = job;
    this.#cancelRequested ||= Boolean(job.cancelWorkflow);
    this.#swept ||= job.cancelWorkflow?.reason === cancelReason;
    let failure = job.resolveActivity?.result?.failed?.failure;
    while (failure && !failure.applicationFailureInfo) failure = failure.cause;
    this.#metRevoked ||= failure?.applicationFailureInfo?.type === "REVOKED";
    const seq = ended?.seq ?? (began?.succeeded ? 0 : began?.seq) ?? 0;
    this.#unstarted.delete(began?.seq ?? 0);
    this.#overdue.delete(began?.seq ?? 0);
    this.#running.delete(seq);
    this.#bound.delete(seq);
  }

  /**
   * Keeps a revoked workflow open until its children have ended, since its close would end them too.
   * A live one must close in this workflow task, or it would accept signals after its code has returned.
   */
  async spare(own: Lineage, end: unknown, mayAsk: () => boolean): Promise<void> {
    const metRevoked = () => saysRevoked(end) || (this.#metRevoked && patched(asksFirst));
    if (this.hasOverdue && patched("rootfence-starts-detached")) {
      await CancellationScope.nonCancellable(() => this.startOverdue());
    }
    if (this.#bound.size > 0) {
      await CancellationScope.nonCancellable(async () => {
        if (this.#swept || (mayAsk() && (await this.#isRevoked(own, metRevoked)))) {
          await condition(() => this.#bound.size === 0);
        }
      });
    }
    while (this.#asking) await this.#asking;
    this.#closed = true;
  }

  /** Starts the overdue children without carriers, since the run's close would lose them. See overdue.ts. */
  async startOverdue(): Promise<void> {
    this.#startsOverdue = true;
    for (const start of [...this.#overdue.values()]) await startUnentered(start);
    await condition(() => this.#overdue.size === 0);
  }

  /**
   * Asks the cluster once, within this workflow task. With no answer, a workflow that has not met REVOKED does its task
   * again. See journal/bugs/temporal/temporal-outage-ends-rebound-child.md.
   */
  #isRevoked(own: Lineage, metRevoked: () => boolean): Promise<unknown> {
    return scheduleLocalActivity(isRevokedType, [own], questionOptions()).catch(() => {
      if (metRevoked()) return true;
      // Only release 0.5.0 has completed a task without knowing, and that must replay as it ran.
      if (workflowInfo().unsafe.isReplaying) return false;
      this.#failure = new Error(unanswered);
      return new Promise(() => {});
    });
  }
}

export function isClose(command: Command): boolean {
  return Boolean(
    command.completeWorkflowExecution ??
      command.failWorkflowExecution ??
      command.cancelWorkflowExecution ??
      command.continueAsNewWorkflowExecution,
  );
}

async function startUnentered(start: Start): Promise<void> {
  const own = await start.unentered?.().catch(() => undefined);
  start.ready ??= { own };
}

function applicationFailureIn(error: unknown): ApplicationFailure | undefined {
  let cause = error;
  while (cause instanceof Error && !(cause instanceof ApplicationFailure)) cause = cause.cause;
  return cause instanceof ApplicationFailure ? cause : undefined;
}

const saysRevoked = (error: unknown) => applicationFailureIn(error)?.type === "REVOKED";
