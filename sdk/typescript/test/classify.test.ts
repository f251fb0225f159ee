import assert from "node:assert/strict";
import { test } from "node:test";
import { classify } from "../src/classify.js";
import { Guard } from "../src/guard.js";
import { isReadMethod, kindOfStatus, type Result } from "../src/index.js";
import { type Json, type Sink, upstreamKey } from "../src/messages.js";
import { token, vectors } from "./support.js";

const { statuses, readMethods, otherMethods, cases, upstreamKeys } = vectors("classify.json");

/** Returns the Settle request that a guard sends for an act's result. */
async function settlementOf(result: Result, read: boolean, declarations: unknown, settled: Json = {}): Promise<Json> {
  const sink: Sink = async (method, request) => {
    if (method !== "Settle") return { permit: "p1", attemptId: "a1", declarations, proceed: true };
    Object.assign(settled, request);
    return { receipt: { id: "mail.0-1", outcome: "committed" } };
  };
  await new Guard("mail", sink).run({ token, key: "k", read }, () => result);
  return settled;
}

test("statuses and methods", () => {
  for (const [kind, list] of Object.entries<number[]>(statuses)) {
    for (const status of list) assert.equal(kindOfStatus(status), kind, `${status}`);
  }
  assert.deepEqual([...readMethods, ...otherMethods].filter(isReadMethod), readMethods);
});

for (const { name, seen, declarations, want } of cases) {
  test(name, async () => {
    assert.deepEqual(classify(seen, declarations), want);
    const { read, ...answer } = seen;
    const settled = await settlementOf({ body: "ok", externalRef: "ref", ...answer }, read, declarations);
    assert.deepEqual(
      [settled.outcome, settled.declaration, settled.externalRef, settled.result],
      [want.outcome, want.reliesOn || want.wouldEnd, "ref", want.sameKey === "first_answer" ? "b2s=" : ""],
    );
  });
}

test("an answer outlasts a withdrawn declaration", async () => {
  const declarations = { readsHaveNoEffects: true };
  const sink: Sink = async (method, request) => {
    if (method !== "Settle") return { permit: "p1", attemptId: "a1", declarations, proceed: true };
    if (request.declaration) return { receipt: { attemptId: "a1", outcome: "open" } };
    return { receipt: { id: "mail.0-1", outcome: request.outcome } };
  };
  const run = (status: number) => new Guard("mail", sink).run({ token, key: "k", read: true }, () => ({ status }));
  assert.deepEqual([(await run(200)).outcome, (await run(500)).outcome], ["committed", "open"]);
});

test("a status alone gives the kind", async () => {
  const results = [0, 201, 404, 429, 500].map((status) => settlementOf({ status }, false, null));
  const outcomes = (await Promise.all(results)).map(({ outcome }) => outcome);
  assert.deepEqual(outcomes, ["open", "committed", "refused", "not_processed", "open"]);
  assert.equal((await settlementOf({ body: "" }, false, null)).outcome, "committed");
});

test("an answer's own JSON, or a status that was read wrongly, leaves the permit open", async () => {
  const slips = [{}, { body: null }, { status: "queued" }, { body: "{}", status: undefined }, { externalRef: 202 }];
  for (const slip of slips) {
    const settled: Json = {};
    await assert.rejects(settlementOf(slip as Result, false, null, settled), /return \{ body, status \}/);
    assert.equal(settled.outcome, "open");
  }
  await assert.rejects(settlementOf(null as never, false, null), { reason: "OUTCOME_UNKNOWN" });
});

test("upstream keys", () => {
  for (const v of upstreamKeys) {
    for (const carrier of v.carriers) {
      assert.equal(upstreamKey(`${v.scope}~g`, v.service, carrier, v.key, v.payloadDigest), v.want);
    }
  }
});
