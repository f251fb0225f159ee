// The workflow of test/integration/temporal, which describes its steps.
import * as workflow from "@temporalio/workflow";

interface Step {
  do: string;
  id?: string;
  steps?: Step[];
  attempts?: number;
  shielded?: boolean;
}

type Activities = {
  act(how: string): Promise<string[]>;
  undo(): Promise<string[]>;
  echo(words: string[]): Promise<string[]>;
};

const names = ["ada", "bob", "cyd"];

/** Follows a script, and returns what its activities and children returned. */
export async function agent(steps: Step[]): Promise<string[]> {
  const signalled = new Promise<void>((resolve) => workflow.setHandler(workflow.defineSignal("go"), () => resolve()));
  const results: string[] = [];
  for (const [index, step] of steps.entries()) {
    if (step.do === "signal") await signalled;
    else if (step.do === "two locals") results.push(...(await twoLocals(signalled)));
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

async function twoLocals(signalled: Promise<void>): Promise<string[]> {
  const { act } = workflow.proxyLocalActivities<Activities>({ startToCloseTimeout: "1 hour" });
  const calls = [signalled.then(() => act("once")), Promise.resolve().then(() => act("hang"))];
  return (await Promise.all(calls)).flat();
}

async function race(): Promise<string[]> {
  const options = { taskQueue: "nobody", activityId: "raced", startToCloseTimeout: "1 hour" } as const;
  if (await Promise.race([workflow.proxyActivities<Activities>(options).echo(names), workflow.sleep("5s")])) {
    return ["activity"];
  }
  await workflow.sleep(1);
  return ["timer"];
}

/** Makes a call for each name, and uses one buffer for them all. */
async function withOneBuffer<T>(
  fill: (name: string) => T,
  call: (buffer: T[]) => Promise<string[]>,
): Promise<string[]> {
  const buffer: T[] = [];
  const calls = names.map((name) => {
    buffer[0] = fill(name);
    return call(buffer);
  });
  return (await Promise.all(calls)).flat();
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
    case "detach":
      void workflow.CancellationScope.nonCancellable(() => take({ ...step, do: "abandon" }));
      return [];
    case "start":
      await workflow.startChild("agent", child);
      return [];
    case "scoped": {
      const scope = new workflow.CancellationScope();
      return scope.run(() => agent(step.steps ?? [])).finally(() => scope.cancel());
    }
    case "ignore":
      return agent(step.steps ?? []).catch(() => []);
    case "say":
      return [step.id ?? ""];
    case "race":
      return race();
    case "batch":
      return withOneBuffer(String, workflow.proxyActivities<Activities>(options).echo);
    case "brood":
      return withOneBuffer(
        (id) => ({ do: "say", id }),
        (steps) => workflow.executeChild("agent", { args: [steps] }),
      );
    case "undo":
      return workflow.proxyActivities<Activities>(options).undo();
    case "local":
    case "flaky":
    case "gated":
      // With this threshold a retry goes through a timer, and so through the interceptors again.
      return workflow.proxyLocalActivities<Activities>({ ...options, localRetryThreshold: 1 }).act(step.do);
    default:
      return workflow.proxyActivities<Activities>({ ...options, heartbeatTimeout: "5s" }).act(step.do);
  }
}
