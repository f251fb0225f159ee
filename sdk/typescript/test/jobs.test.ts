import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { type CarrierSpec, type Client, current, type Effect, fresh, RootfenceError, Runs } from "../src/index.js";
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
  const job = await runs.run({ token, name: "run", services: ["mail"] }, () => current().job("shop", "1"));
  return { runs, job, sent };
}

test("a suspended job that has added a job waits, and does not begin again", async () => {
  const { runs, job, sent } = await jobThatMeets("SUSPENDED");
  await runs.runJob(job, async () => {
    await current().job("mail", "1");
    await current().commit("mail", "tea", { key: "tea" });
  });
  assert.deepEqual(sent, ["tea", "tea"]);
});

test("a suspended job with a fresh write waits, and does not begin again", async () => {
  const { runs, job, sent } = await jobThatMeets("SUSPENDED");
  await runs.runJob(job, () => current().commit("mail", "tea", { key: fresh }));
  assert.deepEqual(sent, ["tea", "tea"]);
});

test("a write without a key sends nothing", async () => {
  const { runs, job, sent } = await jobThatMeets("");
  const write = () => current().commit("mail", "tea", {} as never);
  await assert.rejects(runs.runJob(job, write), { reason: "INVALID", message: /needs a key/ });
  assert.deepEqual(sent, []);
});

test("only the last 300 names wait for the end of their run", async () => {
  const finished: string[] = [];
  const client = {
    spawn: async (_: string, [spec]: [CarrierSpec]) => [{ token: spec.name === "run" ? token : spec.name }],
    isRevoked: async () => false,
    finishCarrier: async (token: string) => finished.push(token.split(" ")[0] as string),
  };
  await new Runs(client as unknown as Client).run({ token, name: "run", services: ["mail"] }, async () => {
    for (const name of [...Array(300).keys(), 0, 300]) await current().delegate(`${name}`, () => {});
    assert.deepEqual(finished, ["1"]);
  });
  assert.equal(finished.length, 302);
});
