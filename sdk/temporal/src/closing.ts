// A run that starts overdue children closes one workflow task after its code has returned. Meanwhile it refuses
// updates, and keeps signals for the run that continues it. Their arguments follow that run's own, since a codec
// does not encode headers. After a request to cancel, no run continues it.
// See journal/bugs/temporal/detached-childs-start-loses-signal.md.
import { defaultPayloadConverter, type Payload } from "@temporalio/common";
import { patched, workflowInfo } from "@temporalio/workflow";
import type { Command, Job } from "./relay.js";

const headerName = "rootfence-signal-names";
/** Bounds the bytes of the next run's arguments and signals, which Temporal limits. */
const maxHandedOn = 3 * 2 ** 19;

const refusal = {
  message: "this run is closing; send the update again",
  applicationFailureInfo: { type: "UNAVAILABLE" },
};

interface Handed {
  /** A retry and a cron run inherit the header, and must not get the signals again. */
  run: string;
  /** The number of the next run's own arguments. */
  args: number;
  signals: { name: string; args: number }[];
}

export class Closing {
  readonly #signals: NonNullable<Job["signalWorkflow"]>[] = [];
  readonly #outbox: Command[] = [];
  #cancelled = false;

  /** Reports whether the SDK is to get a job that has come after the run's code returned. */
  admits({ signalWorkflow: signal, doUpdate: update, cancelWorkflow }: Job): boolean {
    if (cancelWorkflow) this.#cancelled = true;
    if (signal) this.#signals.push(signal);
    if (!update?.runValidator) return !signal;
    this.#outbox.push({ updateResponse: { protocolInstanceId: update.protocolInstanceId, rejected: refusal } });
    return false;
  }

  /** Returns the refusals of updates. */
  released(): Command[] {
    return this.#outbox.splice(0);
  }

  /** Adds the signals to a command that continues the run, or replaces that command after a request to cancel. */
  pass(command: Command): Command {
    const next = command.continueAsNewWorkflowExecution;
    if (next && this.#cancelled) return { cancelWorkflowExecution: {} };
    if (!next || this.#signals.length === 0) return command;
    const args = [...(next.arguments ?? [])];
    const handed: Handed = { run: workflowInfo().runId, args: args.length, signals: [] };
    let room = maxHandedOn - sizeOf(args);
    for (const { signalName, input } of this.#signals) {
      room -= sizeOf(input ?? []);
      if (room < 0) break;
      handed.signals.push({ name: signalName ?? "", args: input?.length ?? 0 });
      args.push(...(input ?? []));
    }
    const headers = { ...next.headers, [headerName]: defaultPayloadConverter.toPayload(handed) };
    return { ...command, continueAsNewWorkflowExecution: { ...next, arguments: args, headers } };
  }
}

/** Returns the jobs that the SDK is to get, in place of one that may begin a run with the last run's signals. */
export function withHandedSignals(job: Job): Job[] {
  const start = job.initializeWorkflow;
  const header = start?.headers?.[headerName];
  if (!start || !header || !patched("rootfence-takes-signals")) return [job];
  const handed = defaultPayloadConverter.fromPayload<Handed>(header);
  const inputs = start.arguments?.splice(handed.args) ?? [];
  if (handed.run !== start.continuedFromExecutionRunId) return [job];
  const signals = handed.signals.map(({ name, args }) => ({
    variant: "signalWorkflow" as const,
    signalWorkflow: { signalName: name, input: inputs.splice(0, args), headers: {} },
  }));
  return [job, ...signals];
}

const sizeOf = (payloads: Payload[]) => payloads.reduce((sum, { data }) => sum + (data?.length ?? 0), 0);
