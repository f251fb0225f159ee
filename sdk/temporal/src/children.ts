// Holds a child's start back until it has its own carrier, and keeps a revoked parent from ending a rebound child.
import {
  ApplicationFailure,
  CancellationScope,
  condition,
  patched,
  scheduleLocalActivity,
  workflowInfo,
} from "@temporalio/workflow";
import { cancelReason, isRevokedType, type Lineage, spawnChildType, withLineage } from "./lineage.js";
import type { Watches } from "./pauses.js";
import type { Command, Job } from "./relay.js";
import { untilResumed } from "./repeats.js";

const ownOptions = { startToCloseTimeout: "1m", retry: { maximumInterval: "1m" } } as const;
/** The core's number for that parent close policy. */
const abandon = 2;

/** Returns a child's own lineage. A release before 0.5.0 had no watches. */
export function spawnChild(parent: Lineage, id: string, carrier: string, watches?: Watches): Promise<Lineage> {
  const spawn = () => scheduleLocalActivity(spawnChildType, [parent, id, carrier], ownOptions);
  const pause = watches?.pausesFor({ ...parent, activity: carrier, child: true });
  return untilResumed(spawn(), spawn, undefined, pause) as Promise<Lineage>;
}

interface Start {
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
  /** The question that decides the cancellations, while it is open. */
  #asking: Promise<void> | undefined;
  #swept = false;
  /** Set once an activity has failed with REVOKED. A child's failure shows nothing, since it may have other roots. */
  #metRevoked = false;
  #closed = false;
  /** Fails this workflow task. It is thrown outside the workflow's code, where no setting can make it fail the run. */
  #failure: Error | undefined;

  /** Holds back the start that the SDK is about to make. */
  hold(seq: number, lineage: Promise<Lineage>): void {
    const start: Start = {};
    this.#held.set(seq, start);
    void lineage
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
    const start = this.#held.get(command.startChildWorkflowExecution?.seq ?? 0);
    if (start) {
      start.command = command;
      return [];
    }
    const seq = command.cancelChildWorkflowExecution?.childWorkflowSeq ?? 0;
    if (this.#held.has(seq)) return [...this.#release(seq), command];
    const cancellation = this.#cancellations.get(seq);
    if (cancellation) {
      cancellation.command = command;
      return [];
    }
    // The sweeper judges each child by its own carrier.
    return seq && this.#swept ? [] : [this.#noted(command)];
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
    this.#swept ||= job.cancelWorkflow?.reason === cancelReason;
    let failure = job.resolveActivity?.result?.failed?.failure;
    while (failure && !failure.applicationFailureInfo) failure = failure.cause;
    this.#metRevoked ||= failure?.applicationFailureInfo?.type === "REVOKED";
    const seq = ended?.seq ?? (began?.succeeded ? 0 : began?.seq) ?? 0;
    this.#running.delete(seq);
    this.#bound.delete(seq);
  }

  /**
   * Keeps a revoked workflow open until its children have ended, since its close would end them too.
   * A live one must close in this workflow task, or it would accept signals after its code has returned.
   */
  async spare(own: Lineage, end: unknown, mayAsk: () => boolean): Promise<void> {
    const metRevoked = () => saysRevoked(end) || (this.#metRevoked && patched(asksFirst));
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

  /**
   * Asks the cluster once, within this workflow task. With no answer, a workflow that has not met REVOKED does its task
   * again. See journal/bugs/temporal/temporal-outage-ends-rebound-child.md.
   */
  #isRevoked(own: Lineage, metRevoked: () => boolean): Promise<unknown> {
    const options = {
      scheduleToCloseTimeout: Math.ceil(workflowInfo().taskTimeoutMs / 4),
      retry: { maximumAttempts: 1 },
    };
    return scheduleLocalActivity(isRevokedType, [own], options).catch(() => {
      if (metRevoked()) return true;
      // Only release 0.5.0 has completed a task without knowing, and that must replay as it ran.
      if (workflowInfo().unsafe.isReplaying) return false;
      this.#failure = new Error("rootfence did not say whether this workflow is revoked, so its task is tried again");
      return new Promise(() => {});
    });
  }
}

function saysRevoked(error: unknown): boolean {
  let cause = error;
  while (cause instanceof Error && !(cause instanceof ApplicationFailure)) cause = cause.cause;
  return cause instanceof ApplicationFailure && cause.type === "REVOKED";
}
