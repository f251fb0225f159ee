// This file serves stored histories. Release 0.7.0 held a detached child's start across workflow tasks, and called the
// child overdue once it had met a suspension. A run started such children after its code had returned, closed one task
// later, and put the signals of that moment after the arguments of the run that continued it.
// This release begins no such close. See journal/a-detached-child-starts-in-its-task.md.
import { defaultPayloadConverter } from "@temporalio/common";
import { patched } from "@temporalio/workflow";
import type { Command, Job } from "./relay.js";

const headerName = "rootfence-signal-names";

interface Handed {
  /** A retry and a cron run inherit the header, and must not get the signals again. */
  run: string;
  /** The number of the next run's own arguments. */
  args: number;
  signals: { name: string; args: number }[];
}

export class Closing {
  #cancelled = false;

  /** Reports whether the SDK is to get a job that has come after the run's code returned. */
  admits({ signalWorkflow, cancelWorkflow }: Job): boolean {
    if (cancelWorkflow) this.#cancelled = true;
    return !signalWorkflow;
  }

  /** After a request to cancel, no run continues this one. */
  pass(command: Command): Command {
    return command.continueAsNewWorkflowExecution && this.#cancelled ? { cancelWorkflowExecution: {} } : command;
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
