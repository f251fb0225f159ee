// Holds a child's start back until it has its own carrier, and keeps a revoked parent from ending a rebound child.
import {
  ApplicationFailure,
  CancellationScope,
  condition,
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

export class ChildRelay {
  readonly #held = new Map<number, Start>();
  /** The running children that this run's close would end. */
  readonly #bound = new Set<number>();
  #swept = false;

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

  /** Returns what the core is to get, in place of one of the SDK's commands. */
  pass(command: Command): Command[] {
    const start = this.#held.get(command.startChildWorkflowExecution?.seq ?? 0);
    if (start) {
      start.command = command;
      return [];
    }
    const seq = command.cancelChildWorkflowExecution?.childWorkflowSeq ?? 0;
    if (this.#held.has(seq)) return [...this.#release(seq), command];
    // The sweeper judges each child by its own carrier.
    return seq && this.#swept ? [] : [this.#noted(command)];
  }

  /** Returns the commands that are no longer held back. Call it after `pass` has seen all of an activation's. */
  released(): Command[] {
    return [...this.#held].flatMap(([seq, { ready }]) => (ready ? this.#release(seq) : []));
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
    if (start?.seq && start.parentClosePolicy !== abandon) this.#bound.add(start.seq);
    return command;
  }

  note({ cancelWorkflow, resolveChildWorkflowExecution: ended, resolveChildWorkflowExecutionStart: began }: Job): void {
    this.#swept ||= cancelWorkflow?.reason === cancelReason;
    this.#bound.delete(ended?.seq ?? 0);
    if (began && !began.succeeded) this.#bound.delete(began.seq ?? 0);
  }

  /**
   * Keeps a revoked workflow open until its children have ended, since its close would end them too.
   * A live one must close in this workflow task, or it would accept signals after its code has returned.
   */
  async spare(own: Lineage, end: unknown, mayAsk: () => boolean): Promise<void> {
    if (this.#bound.size === 0) return;
    await CancellationScope.nonCancellable(async () => {
      if (this.#swept || (mayAsk() && (await isRevoked(own, end)))) {
        await condition(() => this.#bound.size === 0);
      }
    });
  }
}

/** Asks once. With no answer it goes by how the workflow has ended. */
function isRevoked(own: Lineage, end: unknown): Promise<unknown> {
  const options = {
    scheduleToCloseTimeout: Math.ceil(workflowInfo().taskTimeoutMs / 4),
    retry: { maximumAttempts: 1 },
  };
  return scheduleLocalActivity(isRevokedType, [own], options).catch(() => {
    let cause = end;
    while (cause instanceof Error && !(cause instanceof ApplicationFailure)) cause = cause.cause;
    return cause instanceof ApplicationFailure && cause.type === "REVOKED";
  });
}
