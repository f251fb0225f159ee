// The workflow of test/integration/temporal, which describes its steps.
import * as workflow from "@temporalio/workflow";

interface Step {
  do: string;
  id?: string;
  steps?: Step[];
  attempts?: number;
  shielded?: boolean;
}

type Activities = { act(how: string): Promise<string[]>; undo(): Promise<string[]> };

/** Follows a script, and returns what its activities and children returned. */
export async function agent(steps: Step[]): Promise<string[]> {
  const signalled = new Promise<void>((resolve) => workflow.setHandler(workflow.defineSignal("go"), () => resolve()));
  const results: string[] = [];
  for (const [index, step] of steps.entries()) {
    if (step.do === "signal") await signalled;
    else if (step.do === "sleep") await workflow.sleep("1 day");
    else if (step.do === "fail once") failFirstAttempt();
    else if (step.do === "continue") await workflow.continueAsNew(steps.slice(index + 1));
    else if (step.shielded) results.push(...(await workflow.CancellationScope.nonCancellable(() => take(step))));
    else results.push(...(await take(step)));
  }
  return results;
}

function failFirstAttempt(): void {
  if (workflow.workflowInfo().attempt === 1) throw workflow.ApplicationFailure.retryable("a passing failure");
}

async function take(step: Step): Promise<string[]> {
  const child = { workflowId: step.id, args: [step.steps], retry: { maximumAttempts: step.attempts ?? 1 } };
  const options = { startToCloseTimeout: "1 hour", retry: { maximumAttempts: step.attempts } } as const;
  switch (step.do) {
    case "child":
      return workflow.executeChild("agent", child);
    case "abandon":
      await workflow.startChild("agent", { ...child, parentClosePolicy: "ABANDON", cancellationType: "ABANDON" });
      return [];
    case "undo":
      return workflow.proxyActivities<Activities>(options).undo();
    case "local":
    case "flaky":
      // With this threshold a retry goes through a timer, and so through the interceptors again.
      return workflow.proxyLocalActivities<Activities>({ ...options, localRetryThreshold: 1 }).act(step.do);
    default:
      return workflow.proxyActivities<Activities>({ ...options, heartbeatTimeout: "5s" }).act(step.do);
  }
}
