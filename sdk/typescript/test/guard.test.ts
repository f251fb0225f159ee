import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { Guard } from "../src/guard.js";
import { type Act, NotDone, type Resolve, ResultLost, RootfenceError } from "../src/index.js";
import { takeLock } from "../src/lock.js";
import type { Json, Sink } from "../src/messages.js";
import { isReason, token, told, vectors } from "./support.js";

const { effect, replies, scripts } = vectors("guard.json");
const lost = "OUTCOME_UNKNOWN";
process.removeAllListeners("warning");

async function play(steps: string[][], want: string, patienceMs = 60_000) {
  const calls: string[] = [];
  const holders: unknown[] = [];
  const answer = (...words: unknown[]) => {
    const next = steps[calls.length]?.[1] ?? "INVALID";
    calls.push(words.filter(Boolean).join(" "));
    if (isReason(next)) throw new RootfenceError(next, "scripted");
    return next;
  };
  const sink: Sink = async (method, r) => {
    if (method === "CheckPermit") return replies[answer("check", r.permit)];
    if (method === "Settle") {
      return replies[answer("settle", r.permit, r.outcome, r.externalRef, r.result, r.upstreamFinished && "finished")];
    }
    for (const field of ["token", "key", "payloadDigest"]) assert.equal(r[field], effect[field]);
    if (!holders.includes(r.holder)) holders.push(r.holder);
    return replies[answer(r.giveUp ? "give up" : "admit", holders.indexOf(r.holder) + 1)];
  };
  const act: Act = (attempt) => {
    const next = answer("act", attempt.id);
    if (next === "done") return { body: "ok", externalRef: "ref" };
    if (next === "status 0") return { body: "", status: 0 };
    if (next === "oversized") return { body: new Uint8Array((66 << 10) + 1), externalRef: "a\nb" };
    throw { "not done": new NotDone(), "result lost": new ResultLost() }[next] ?? new Error(next);
  };
  const guard = new Guard("mail", sink, patienceMs);
  const got = await told(() => guard.run({ token, key: effect.key, payload: effect.payload }, act));
  await guard.close();
  assert.deepEqual([calls, got], [steps.map(([call]) => call), want]);
}

for (const v of scripts) test(v.name, () => play(v.steps, v.want));

test("the status 0 is no answer", () =>
  play(
    [
      ["admit 1", "checked"],
      ["act a1", "status 0"],
      ["settle p1 open", "open"],
    ],
    "open",
  ));

test("what outlasts patience goes on in the background", async () => {
  const steps = (...lines: string[]) => lines.map((line) => line.split(": "));
  const settle = "settle p1 committed ref b2s=";
  await play(steps(`admit 1: ${lost}`, `give up 1: ${lost}`, "give up 1: failed"), lost, 0);
  await play(steps("admit 1: p1", `check p1: ${lost}`, "settle p1 failed: failed"), "UNAVAILABLE", 0);
  const acted = ["admit 1: p1", "check p1: proceed", "act a1: done"];
  await play(steps(...acted, `${settle}: UNAVAILABLE`, `${settle}: committed`), lost, 0);
});

test("close says that permits may stay open", async () => {
  const guard = new Guard("mail", () => Promise.reject(new RootfenceError(lost, "scripted")), 0);
  assert.equal(await told(() => guard.run({ token, key: "k" }, () => {})), lost);
  assert.equal(await told(() => guard.close(10)), lost);
  const running = setInterval(() => {}, 1000); // A closed guard's timers do not keep the process alive.
  assert.equal(await told(() => guard.close()).finally(() => clearInterval(running)), lost);
});

test("the resolver reads every page and settles only what is decided", async () => {
  const permit = { permit: "p1", attemptId: "a1", carrier: "run-7/1/3", key: "k", voidable: true };
  const unstoppable = { ...permit, permit: "p2", attemptId: "a2", voidable: false };
  const findings: Resolve[] = [
    () => Promise.reject(new NotDone("no connection")),
    () => undefined as never,
    () => ({ outcome: "open" }),
    () => ({ outcome: "committed", body: "ok" }),
  ];
  const settled: Json[] = [];
  const stop = new AbortController();
  const sink: Sink = async (method, request) => {
    if (method === "ListPermits")
      return request.pageToken ? { permits: [unstoppable, permit] } : { nextPageToken: "2" };
    settled.push(request);
    stop.abort();
    return {};
  };
  const resolve: Resolve = (...args) => (findings.shift() as Resolve)(...args);
  await new Guard("mail", sink).runResolver(resolve, stop.signal, () => true);
  assert.deepEqual(settled, [
    { permit: "p1", outcome: "committed", externalRef: "", result: "b2s=", upstreamFinished: false, declaration: "" },
  ]);
});

test("a resolver is given no adapter's permit", async () => {
  const { adapters, own, stated } = vectors("scopes.json");
  const permit = { permit: "p", carrier: "run-7/1/3", key: "k", voidable: true };
  const stop = new AbortController();
  const sink: Sink = async () => {
    stop.abort();
    const scopes: string[] = [...adapters, ...own, ...Object.keys(stated)];
    return { permits: scopes.map((id) => ({ ...permit, attemptId: id, voidScope: id, adapter: stated[id] })) };
  };
  const given: string[] = [];
  const resolve: Resolve = ({ voidScope }) => {
    given.push(voidScope);
    return { outcome: "open" };
  };
  await new Guard("mail", sink).runResolver(resolve, stop.signal);
  assert.deepEqual(given, [...own, ...Object.keys(stated).filter((scope) => stated[scope] === "own")]);
});

test("one resolver does not void another's attempt", async () => {
  const permit = { carrier: "run-7/1/3", voidable: true };
  const permits = ["mail", ""].flatMap((voidScope) =>
    ["committed", "failed", "unknown", "open"].map((key) => {
      return { ...permit, permit: `${voidScope} ${key}`, attemptId: voidScope + key, key, voidScope };
    }),
  );
  const settledBy = async (resolves?: (voidScope: string) => boolean) => {
    const stop = new AbortController();
    const settled: unknown[] = [];
    const sink: Sink = async (method, request) => {
      if (method === "Settle") settled.push(request.permit);
      stop.abort();
      return { permits };
    };
    await new Guard("mail", sink).runResolver((({ key }) => ({ outcome: key })) as Resolve, stop.signal, resolves);
    return settled.sort();
  };
  assert.deepEqual(await settledBy(), [" committed", "mail committed"]);
  assert.deepEqual(await settledBy((scope) => scope === "mail"), ["mail committed", "mail failed", "mail unknown"]);
  assert.deepEqual(await settledBy((async () => false) as never), []);
});

test("an attempt is voidable by default only at a guard that has a resolver", async () => {
  const voidable: unknown[] = [];
  const sink: Sink = async (_, request) => {
    voidable.push(request.voidable);
    throw new RootfenceError("REVOKED", "scripted");
  };
  const guard = new Guard("mail", sink);
  const run = (options = {}) => told(() => guard.run({ token, key: "k", ...options }, () => {}));
  await run();
  await run({ voidable: true });
  await guard.runResolver(() => ({ outcome: "failed" }), AbortSignal.abort());
  await run();
  await run({ voidable: false });
  assert.deepEqual(voidable, [false, true, true, false]);
});

test("an older root is exclusive, and keeps its upstream keys", async () => {
  const sent: unknown[] = [];
  const guard = new Guard("mail", async (_, request) => {
    sent.push(request.exclusive, String(request.holder).split("~").length === 2);
    throw new RootfenceError("REVOKED", "scripted");
  });
  for (const distinct of [false, true]) await told(() => guard.run({ token, key: "k", distinct }, () => {}));
  assert.deepEqual(sent, [true, true, false, true]);
});

test("closing waits until a dead holder is reported", async (t) => {
  const dir = mkdtempSync(`${tmpdir()}/rootfence-`);
  t.after(() => rmSync(dir, { recursive: true }));
  const lock = takeLock(`${dir}/lock`);
  const settled: string[] = [];
  const sink: Sink = async (method, request) => {
    await new Promise(setImmediate);
    if (method === "Settle") settled.push(`${request.permit} ${request.outcome}`);
    const holders = { dead: `${request.holderPrefix}earlier.1~g`, own: lock.holderPrefix, other: "x~g" };
    return { permits: Object.entries(holders).map(([permit, holder]) => ({ permit, holder })) };
  };
  await new Guard("mail", sink, undefined, lock).close();
  assert.deepEqual(settled, ["dead open"]);
});
