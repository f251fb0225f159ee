import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { type Client, current, type Effect, RootfenceError, Runs } from "../src/index.js";
import { vectors } from "./support.js";

const { token } = vectors("tokens.json").parse[0];

/** Returns a job whose first write is refused for this reason, and the payloads that it goes on to send. */
async function jobThatMeets(reason: string) {
  const sent: unknown[] = [];
  const client = {
    spawn: async () => [{ token }],
    finishCarrier: async () => "",
    async commit(_: string, { payload }: Effect) {
      const isFirst = sent.push(payload) === 1;
      await setImmediate();
      if (isFirst) throw new RootfenceError(reason, "a test");
      return { outcome: "committed" };
    },
  };
  const runs = new Runs(client as unknown as Client, { secrets: ["s".repeat(32)] });
  const job = await runs.run({ token, name: "run", services: ["mail"] }, () => current().job("shop"));
  return { runs, job, sent };
}

test("a suspended job that has added a job waits, and does not begin again", async () => {
  const { runs, job, sent } = await jobThatMeets("SUSPENDED");
  await runs.runJob(job, async () => {
    await current().job("mail");
    await current().commit("mail", "tea");
  });
  assert.deepEqual(sent, ["tea", "tea"]);
});

test("a retried agent sends nothing after a write that differs, and fails", async () => {
  const { runs, job, sent } = await jobThatMeets("KEY_REUSED");
  const both = () => Promise.allSettled(["apology", "tea"].map((item) => current().unsaved().commit("mail", item)));
  await assert.rejects(runs.runJob(job, both), { reason: "KEY_REUSED" });
  assert.deepEqual(sent, ["apology"]);
});
