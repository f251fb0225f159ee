// The TypeScript worker of test/integration/temporal. It works a task queue, replays histories, or tests the client.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { ApplicationFailure, heartbeat } from "@temporalio/activity";
import { Connection, Client as TemporalClient, WithStartWorkflowOperation } from "@temporalio/client";
import { bundleWorkflowCode, NativeConnection, Worker, type WorkerPlugin } from "@temporalio/worker";
import { Client } from "rootfence";
import { activityKey, activityToken, Fence, withParent, workflowInterceptorModule } from "rootfence-temporal";

const [command, ...args] = process.argv.slice(2);
const { URL: url = "", AUDITOR_KEY: key, TEMPORAL: address, SECRET = "", OLD_SECRET = "" } = process.env;
const client = new Client(url, { key });
const fence = new Fence(client, SECRET, OLD_SECRET);
fence.exempt = ["undo"];
const plugins = [fence];
const workflowsPath = fileURLToPath(new URL("agent.js", import.meta.url));
const temporal = new TemporalClient({ connection: await Connection.connect({ address }), plugins });

const isLive = () =>
  client.getRevocation({ root: "sinking", epoch: 1 }).then(
    ({ state }) => state !== "acknowledged",
    () => true,
  );

async function act(how: string): Promise<string[]> {
  if (how === "idle") return ["idle"];
  if (how === "frozen") throw ApplicationFailure.nonRetryable("the customer's account is", "SUSPENDED");
  if (how === "key") return [activityKey("file")];
  while (how === "gated" && !(await client.getRevocation({ root: "gate", epoch: 1 }).catch(() => {}))) await sleep(50);
  for (let n = 0; ; n++, await sleep(50)) {
    heartbeat();
    while (how === "late" && (await isLive())) await sleep(50).then(() => heartbeat());
    if (how === "hang" && n > 0) continue;
    const effect = { token: activityToken(), key: activityKey(`ticket-${n}`), payload: "" };
    // Without these heartbeats, a stalled disk or an election would use up the activity's attempt.
    const beating = setInterval(() => heartbeat(), 500);
    const { replayed } = await client
      .commit("tickets", effect)
      .catch((cause) => {
        throw new Error(`filing a ticket: ${cause}`, { cause });
      })
      .finally(() => clearInterval(beating));
    if (how === "flaky" && !replayed) throw new Error("a passing failure");
    if (how !== "stream" && (how !== "hang" || replayed)) return [`replayed=${replayed}`];
  }
}

const undo = async () => [`undone with the token "${activityToken()}"`];

async function testClient(taskQueue = "", token = ""): Promise<void> {
  const invalid = { reason: "INVALID" };
  assert.throws(() => new Fence(client, ""), invalid);
  const start = (workflowId: string) =>
    temporal.workflow.execute("agent", { workflowId, taskQueue, args: [[{ do: "once" }]] });
  await assert.rejects(
    withParent({ token }, () => start("no services")),
    invalid,
  );
  await withParent({ token, services: ["tickets"] }, async () => {
    assert.deepEqual(await start("plain"), ["replayed=false"]);
    const steps = [{ do: "signal" }, { do: "once" }];
    const options = { workflowId: "started", taskQueue, args: [steps], signal: "go" };
    assert.deepEqual(await (await temporal.workflow.signalWithStart("agent", options)).result(), ["replayed=false"]);
    const repeated = { ...options, workflowId: "again", args: [[{ do: "sleep" }]] };
    for (let n = 0; n < 5; n++) await temporal.workflow.signalWithStart("agent", repeated);
    await start("plain");
    const standalone = { id: "alone", taskQueue, startToCloseTimeout: "1m" } as const;
    await assert.rejects(temporal.activity.start("act", standalone), invalid);
    const action = { type: "startWorkflow", workflowType: "agent", taskQueue } as const;
    await assert.rejects(temporal.schedule.create({ scheduleId: "nightly", spec: {}, action }), invalid);
    const startWorkflowOperation = new WithStartWorkflowOperation("agent", {
      workflowId: "updated",
      taskQueue,
      workflowIdConflictPolicy: "FAIL",
    });
    await assert.rejects(temporal.workflow.executeUpdateWithStart("update", { startWorkflowOperation }), invalid);
  });
}

if (command === "work") {
  const connection = await NativeConnection.connect({ address });
  const [taskQueue = ""] = args;
  const activities = { act, undo, echo: async (words: string[]) => words };
  const tools: WorkerPlugin = {
    name: "tools",
    configureWorker: (options) => ({ ...options, activities: { ...options.activities, ...activities } }),
  };
  const given = taskQueue === "plugged" ? { plugins: [fence, tools] } : { activities, plugins };
  // By default the SDK holds a heartbeat back for four fifths of its timeout, which leaves a busy machine no slack.
  const maxHeartbeatThrottleInterval = "1s";
  const worker = await Worker.create({ connection, taskQueue, workflowsPath, maxHeartbeatThrottleInterval, ...given });
  void fence.cancelRevoked(temporal);
  await worker.run();
} else if (command === "replay") {
  const histories = args.map((file) => {
    const history = JSON.parse(readFileSync(file, "utf8"));
    return { workflowId: history.events[0].workflowExecutionStartedEventAttributes.workflowId, history };
  });
  const workflowInterceptorModules = [workflowInterceptorModule];
  const workflowBundle = await bundleWorkflowCode({ workflowsPath, workflowInterceptorModules });
  for await (const { error } of Worker.runReplayHistories({ workflowBundle }, histories)) assert.ifError(error);
} else {
  await testClient(...args);
}
client.close();
