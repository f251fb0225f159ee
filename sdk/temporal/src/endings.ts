// A workflow can end a child with two kinds of command: a close and a cancellation. ChildRelay checks those that come
// through an interceptor. All others are held here until the cluster has said whether the workflow is revoked, whatever
// code has made them. See journal/bugs/temporal/signal-handler-ends-rebound-child.md.
import { compileRetryPolicy, msToTs } from "@temporalio/common";
import { CancellationScope, patched } from "@temporalio/workflow";
import { type ChildRelay, isClose, questionOptions, unanswered } from "./children.js";
import { isRevokedType, type Lineage, unenteredChildType, withLineage } from "./lineage.js";
import type { Command, Job } from "./relay.js";

/** Marks the runs that hold these commands back. Release 0.7.0 began that. */
const patchId = "rootfence-checks-all-endings";
/** The SDK's activities and those of ActivityRelay have lower numbers. */
const firstSeq = 2 ** 31;

const refusal = {
  message: "this workflow is revoked, so it may not cancel another",
  applicationFailureInfo: { type: "REVOKED", nonRetryable: true },
};

export class Endings {
  readonly #children: ChildRelay;
  readonly #ownLineage: () => Lineage | undefined;
  readonly #outbox: Command[] = [];
  /** Cancellations by id. Any id may be that of a grandchild, or of an earlier run's child. */
  readonly #cancellations: Command[] = [];
  /** The first close, which is the one that counts. */
  #close: Command | undefined;
  #standing: "live" | "asking" | "revoked" | "unanswered" = "live";
  /** A close that has had to start overdue children waits for a further task, in which no code may make an effect. */
  #phase: "running" | "starting detached" = "running";
  #seq = firstSeq;

  constructor(children: ChildRelay, ownLineage: () => Lineage | undefined) {
    this.#ownLineage = ownLineage;
    this.#children = children;
  }

  /** Returns what the core is to get, in place of one of the SDK's commands. */
  pass(command: Command): Command[] {
    if (this.#phase === "starting detached") return servesStart(command) ? [command] : [];
    const closes = isClose(command);
    if (!closes && !command.requestCancelExternalWorkflowExecution) return [command];
    if (closes && this.#close) return [];
    const isSafe = closes && this.#standing !== "asking" && !this.#children.needsSparing && !this.#children.hasOverdue;
    const own = isSafe ? undefined : this.#ownLineage();
    if (!own || !patched(patchId)) return [command];
    if (closes) this.#close = command;
    else this.#cancellations.push(command);
    return this.#standing === "asking" ? [] : this.#ask(own);
  }

  /** The SDK has handed over this activation's commands, so the marker and the local activity are made here. */
  #ask(own: Lineage): Command[] {
    this.#standing = "asking";
    const seq = ++this.#seq;
    const { scheduleToCloseTimeout, retry } = questionOptions();
    const scheduleLocalActivity = {
      ...{ seq, activityId: `${seq}`, activityType: isRevokedType, headers: withLineage({}, own) },
      scheduleToCloseTimeout: msToTs(scheduleToCloseTimeout),
      retryPolicy: compileRetryPolicy(retry),
    };
    return [{ setPatchMarker: { patchId } }, { scheduleLocalActivity }];
  }

  /** Returns the jobs that the SDK is to get, in place of one of the core's. ChildRelay must have noted it. */
  translate(job: Job): Job[] {
    if (job.resolveActivity?.seq !== this.#seq) return [job];
    if (this.#close && this.#children.hasOverdue) {
      this.#phase = "starting detached";
      void CancellationScope.nonCancellable(() => this.#children.startOverdue());
    }
    const isLive = job.resolveActivity.result?.completed;
    if (isLive || !this.#children.knowsOfRevoke) {
      this.#standing = isLive ? "live" : "unanswered";
      this.#outbox.push(...this.#cancellations.splice(0));
      return [];
    }
    this.#standing = "revoked";
    return this.#cancellations.splice(0).map(({ requestCancelExternalWorkflowExecution: request }) => ({
      variant: "resolveRequestCancelExternalWorkflow",
      resolveRequestCancelExternalWorkflow: { seq: request?.seq, failure: refusal },
    }));
  }

  /** Returns the commands that are no longer held back. */
  released(): Command[] {
    if (this.#standing === "unanswered") throw new Error(unanswered);
    const mayClose = this.#standing === "live" || (this.#standing === "revoked" && !this.#children.hasBound);
    if (this.#close && mayClose && !(this.#phase === "starting detached" && this.#children.hasOverdue)) {
      this.#outbox.push(this.#close);
      this.#close = undefined;
    }
    return this.#outbox.splice(0);
  }
}

/** Reports whether a command is part of a detached child's start, or an answer that the core waits for. */
function servesStart(command: Command): boolean {
  return Boolean(
    command.startChildWorkflowExecution ??
      command.cancelChildWorkflowExecution ??
      command.setPatchMarker ??
      command.respondToQuery ??
      command.updateResponse ??
      command.scheduleLocalActivity?.activityType === unenteredChildType,
  );
}
