// The shared part, with no framework.
import assert from "node:assert/strict";
import { inspect } from "node:util";
import { current, fresh, Runs } from "rootfence";
import { client, env, inRun, main, report, runs } from "./rig.js";

const path = `${new URL(env.TEST).pathname}/orders`;
const post = async (body: string, more = {}) => {
  const response = await current().fetch("orders", path, { method: "POST", body, key: body, ...more });
  await response.text();
  return response.status;
};
const invalid = { reason: "INVALID" };

await main(async () => {
  assert.throws(current, invalid);
  assert.throws(() => new Runs(client, { secrets: ["short"] }), invalid);
  await assert.rejects(runs.run({ token: env.TOKEN, name: "no services" }, assert.fail), invalid);

  // The second round is a retry of the run, and makes no effect.
  for (const round of [1, 2]) {
    await inRun(async () => {
      if (round === 1) assert.equal(await post("busy"), 429);
      assert.equal(await post("busy"), 200);
      await Promise.all([post("tea"), post("tea", { key: "tea/2" }), post("jam", { key: "own" })]);
      assert.equal((await current().commit("tickets", "open", { key: "open" })).replayed || round === 1, true);
      await Promise.all([1, 2].map((line) => current().delegate("twin", () => post("rum", { key: `rum/${line}` }))));
      const narrow = () => assert.rejects(post("gin"), { reason: "FORBIDDEN" });
      await current().delegate("clerk", narrow, { services: ["tickets"] });
      // A name that has had its parent's scope gets a narrower one.
      await current().delegate("twin", narrow, { allow: ["GET /stock"] });
    });
  }
  await inRun(async () => {
    for (const key of [undefined, null, "", 17]) await assert.rejects(post("gin", { key }), invalid);
    await assert.rejects(current().commit("tickets", "open", undefined as never), invalid);
    for (const _ of [1, 2]) await post("gum", { key: fresh });
    await assert.rejects(post("another request", { key: "busy" }), { reason: "KEY_REUSED" });
    await assert.rejects(current().fetch("orders", `${env.TEST}/orders`), invalid);
    await assert.rejects(current().fetch("tickets", path), invalid);
    console.log(inspect([current(), runs], { depth: 9, showHidden: true }));

    const sealed = await current().job("mail", "1");
    const other = "o".repeat(32);
    await assert.rejects(runs.runJob(undefined, assert.fail), invalid);
    await assert.rejects(new Runs(client, { secrets: [other] }).runJob(sealed, assert.fail), {
      reason: "UNAUTHENTICATED",
    });
    await new Runs(client, { secrets: [other, "s".repeat(32)] }).runJob(sealed, current);
  });

  const failing = new Runs(client, { proxies: { orders: [...Array(9).fill(env.BROKEN), env.ORDERS] } });
  const spec = { token: env.TOKEN, name: "run", services: ["orders", "llm", "tickets"] };
  assert.equal(await failing.run(spec, () => post("jam", { key: "own" })), 200);

  // The suspension never ends, so only the signal can end this job. It waits, since an agent has begun in it.
  const late = runs.runJob(await inRun(() => current().job("mail", "1")), async () => {
    await current().agent("writer").beforeModel();
    await report("suspend");
    await post("late", { key: "late", signal: AbortSignal.timeout(300) });
  });
  await assert.rejects(late, { name: /AbortError|TimeoutError/ });
  return "done";
});
