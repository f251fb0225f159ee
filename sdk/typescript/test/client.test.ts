import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { Budget } from "../src/budget.js";
import { Client, kindOf, narrow } from "../src/index.js";
import { readRebound } from "../src/roots.js";
import { scriptedNode, token, told, vectors } from "./support.js";

const commit = (client: Client, retryForMs = 60_000) =>
  told(() => client.commit("mail", { token, key: "k", payload: "hello" }, { retryForMs }));

test("a rebind gives the steps left behind", () => {
  const rebound = readRebound({ rebound: ["r/1/1"], stepsLeftBehind: ["r/1/2"] });
  assert.deepEqual([rebound, rebound.stepsLeftBehind], [["r/1/1"], ["r/1/2"]]);
});

test("kinds", () => {
  for (const [reason, kind] of Object.entries({ ...vectors("errors.json").kinds, NEWER: "unknown" })) {
    assert.equal(kindOf(reason), kind, reason);
  }
});

test("calls", async (t) => {
  for (const v of vectors("errors.json").calls) {
    const node = await scriptedNode(t, [...v.answers], v.forever ?? "INVALID");
    assert.equal(await commit(new Client(node.url), v.once ? 0 : v.forever ? 300 : 60_000), v.want, `${v.answers}`);
    if (!v.forever) assert.equal(node.requests.length, v.answers.length, `${v.answers}`);
  }
});

test("silence, or an answer without a reason or a receipt, is unknown", async (t) => {
  for (const answer of ["silence", "200", "307", "403", "503"]) {
    const node = await scriptedNode(t, [answer]);
    assert.equal(await commit(new Client(node.url), 0), "OUTCOME_UNKNOWN", answer);
  }
});

test("a service gets only its own MAC, over one connection", async (t) => {
  const node = await scriptedNode(t, ["STALE_VIEW"]);
  const client = new Client(node.url, { key: "secret" });
  assert.deepEqual([await commit(client), await commit(client), node.connections], ["committed", "committed", 1]);
  for (const { headers, body } of node.requests) {
    assert.deepEqual(body, { token: narrow(token, "mail"), key: "k", payload: "aGVsbG8=" });
    assert.equal(headers.authorization, undefined);
  }
});

test("a node that refuses connections did nothing, and a service that moved is followed", async (t) => {
  const [node, dead] = [await scriptedNode(t), await scriptedNode(t)];
  dead.server.close();
  node.members = [dead.url];
  node.id = "none of mail's";
  const client = new Client(node.url);
  assert.equal(await commit(client, 50), "UNAVAILABLE");
  node.members = [node.url];
  node.version++;
  assert.equal(await commit(client), "committed");
});

test("a silent node is left for another", async (t) => {
  const answers = ["silence"];
  const [first, second] = [await scriptedNode(t, answers), await scriptedNode(t, answers)];
  first.members.push(second.url);
  const client = new Client(first.url);
  assert.deepEqual([await commit(client), await commit(client)], ["committed", "committed"]);
  assert.deepEqual([first.requests.length, second.requests.length].sort(), [1, 2]);
});

test("bad input is refused before anything is sent", async (t) => {
  for (const url of [
    [],
    "",
    "n:7400",
    "http://192.0.2.1",
    "http://127.0.0.1.invalid",
    "https://a:b@c",
    "https://c/d",
  ]) {
    assert.equal(await told(() => new Client(url)), "INVALID", `${url}`);
  }
  const node = await scriptedNode(t);
  const client = new Client(node.url);
  const send = (service: string, payload: Uint8Array) =>
    told(() => client.commit(service, { token, key: "k", payload }));
  assert.equal(await told(() => new Client(node.url, { key: "secret\n" })), "INVALID");
  assert.equal(await send("payments", new Uint8Array()), "INVALID");
  assert.equal(await send("mail", [{ to: "a" }] as never), "INVALID");
  assert.equal(await send("mail", new Uint8Array(2 ** 20 + 1)), "TOO_LARGE");
  assert.deepEqual(node.requests, []);
});

test("scopes", async (t) => {
  for (const { allow, sent } of [...vectors("errors.json").scopes, { allow: new Set(), sent: false }]) {
    const node = await scriptedNode(t, [], "FORBIDDEN");
    const spawn = () => new Client(node.url).spawn(token, [{ name: "child", services: ["mail"], allow }]);
    assert.deepEqual([await told(spawn), node.requests.length], sent ? ["FORBIDDEN", 1] : ["INVALID", 0], `${allow}`);
  }
});

test("a label or a selector that JSON would drop is refused", async (t) => {
  const node = await scriptedNode(t, [], "FORBIDDEN");
  const client = new Client(node.url, { key: "secret" });
  const missing = JSON.parse("{}").user;
  for (const labels of [{ team: "support", user: missing }, new Map([["team", "support"]]) as never]) {
    for (const call of [
      () => client.revoke({ labels, reason: "r", block: true }),
      () => client.suspend({ labels, reason: "r" }),
      () => client.resume({ labels }),
      () => client.unblock(labels),
      () => client.createRoot({ root: "r", services: ["mail"], labels }),
    ]) {
      assert.equal(await told(call), "INVALID", `${call}`);
    }
  }
  assert.equal(await told(() => client.revoke({ labels: { team: "t" }, issuer: missing, reason: "r" })), "INVALID");
  assert.equal(await told(() => client.revoke({ labels: missing, issuer: "i", reason: "r" })), "INVALID");
  assert.deepEqual(node.requests, []);
});

test("an empty field widens no selection", async (t) => {
  const node = await scriptedNode(t, [], "FORBIDDEN");
  const client = new Client(node.url, { key: "secret" });
  for (const call of [
    (selector: object) => client.revoke({ ...selector, reason: "r" }),
    (selector: object) => client.suspend({ ...selector, reason: "r" }),
    (selector: object) => client.resume(selector),
  ]) {
    assert.equal(await told(() => call({ labels: { team: "t" }, issuer: "" })), "INVALID");
    assert.equal(await told(() => call({ labels: {}, issuer: "ci" })), "INVALID");
  }
  assert.equal(await told(() => client.resume({ roots: ["run"], suspension: 0 })), "INVALID");
  // JSON makes null of Infinity, and a node reads a number in a string.
  for (const suspension of [Number.POSITIVE_INFINITY, "0", "0.0"] as number[]) {
    assert.equal(await told(() => client.resume({ roots: ["run"], suspension })), "INVALID", `${suspension}`);
  }
  assert.equal(await told(() => client.resume({ roots: ["run"], suspendedBy: "" })), "INVALID");
  assert.deepEqual(node.requests, []);
  assert.equal(await told(() => client.resume({ roots: ["run"], labels: {}, issuer: "" })), "FORBIDDEN");
});

test("a guard goes on from a dead node", async (t) => {
  const [node, dead] = [await scriptedNode(t), await scriptedNode(t)];
  dead.server.close();
  node.members.unshift(dead.url);
  t.mock.method(Math, "random", () => 0.5); // The client keeps the map's order.
  const guard = new Client(node.url, { key: "secret" }).guard("mail");
  assert.equal(await told(() => guard.run({ token, key: "k", payload: "" }, async () => {})), "replayed committed");
});

test("a reused id does not hide that an earlier attempt may have stopped roots", async (t) => {
  for (const method of ["revoke", "suspend"] as const) {
    for (const [first, want] of Object.entries({ UNAVAILABLE: "KEY_REUSED", OUTCOME_UNKNOWN: "OUTCOME_UNKNOWN" })) {
      const client = new Client((await scriptedNode(t, [first], "KEY_REUSED")).url, { key: "secret" });
      assert.equal(await told(() => client[method]({ roots: ["run"], reason: "r", requestId: "used" })), want, method);
    }
  }
});

test("a made-up id needs no second shard", async (t) => {
  const node = await scriptedNode(t, [], "FORBIDDEN");
  const client = new Client(node.url, { key: "secret" });
  await told(() => client.revoke({ roots: ["run"], reason: "r" }));
  await told(() => client.suspend({ roots: ["run"], reason: "r" }));
  await told(() => client.resume({ roots: ["run"] }));
  const firstByte = (name: string) => createHash("sha256").update(name).digest()[0];
  for (const [i, suffix] of ["", "\nsuspend", "\nresume"].entries()) {
    const body = node.requests[i]?.body as { requestId: string };
    assert.equal(firstByte(body.requestId + suffix), firstByte("run"), suffix);
  }
});

test("a call with a key goes to the URL that was given, and to the map's if that fails", async (t) => {
  const [operatorPort, agentsPort] = [await scriptedNode(t, [], "FORBIDDEN"), await scriptedNode(t, [], "FORBIDDEN")];
  operatorPort.members = agentsPort.members;
  const client = new Client(operatorPort.url, { key: "secret" });
  const revoke = () => told(() => client.revoke({ roots: ["r"], reason: "r" }));
  assert.deepEqual([await revoke(), operatorPort.requests.length, agentsPort.requests.length], ["FORBIDDEN", 1, 0]);
  operatorPort.server.close().closeAllConnections();
  await revoke();
  assert.equal(agentsPort.requests.length, 1);
});

test("a service whose nodes are all replaced is found through another node of the map", async (t) => {
  const [old, authority, successor] = [await scriptedNode(t), await scriptedNode(t), await scriptedNode(t)];
  old.authority = authority.url;
  const client = new Client(old.url);
  assert.equal(await commit(client), "committed");
  Object.assign(authority, { members: successor.members, version: 2 });
  old.server.close().closeAllConnections();
  assert.deepEqual([await commit(client, 20_000), successor.requests.length], ["committed", 1]);
});

test("a given URL that also leads to a sink is left for the map's", async (t) => {
  const [balancer, node] = [await scriptedNode(t, [], "no authority"), await scriptedNode(t, [], "FORBIDDEN")];
  balancer.members = node.members;
  const client = new Client(balancer.url, { key: "secret" });
  const revoke = () => told(() => client.revoke({ roots: ["r"], reason: "r" }));
  assert.deepEqual([await revoke(), await revoke(), balancer.requests.length], ["FORBIDDEN", "FORBIDDEN", 1]);
});

test("every call goes to one of the given edges until it dies", async (t) => {
  const answers = ["committed", "FORBIDDEN", "FORBIDDEN", "hang up"];
  const [node, ...edges] = [await scriptedNode(t), await scriptedNode(t, answers), await scriptedNode(t, answers)];
  for (const edge of edges) Object.assign(edge, { edge: "edge", members: node.members });
  const urls = edges.map(({ url }) => url);
  const client = new Client(urls, { key: "secret" });
  assert.equal(await commit(client), "committed");
  assert.equal(await told(() => client.spawn(token, [{ name: "child", services: ["mail"] }])), "FORBIDDEN");
  assert.equal(await told(() => client.revoke({ roots: ["r"], reason: "r" })), "FORBIDDEN");
  assert.equal(await commit(client), "committed");
  assert.deepEqual([node.requests.length, ...edges.map(({ requests }) => requests.length).sort()], [0, 1, 4]);
});

test("an edge whose map names itself serves while the other is dead", async (t) => {
  const [edge, dead] = [await scriptedNode(t), await scriptedNode(t)];
  edge.edge = "edge";
  assert.equal(await commit(new Client([edge.url, dead.url.replace("http:", "https:")]), 5000), "committed");
});

test("the given URL serves if the map's were never reached", async (t) => {
  const [balancer, dead] = [await scriptedNode(t), await scriptedNode(t)];
  // The dead node keeps its port, and fails each handshake.
  balancer.members = [dead.url.replace("http:", "https:")];
  assert.equal(await commit(new Client(balancer.url), 5000), "committed");
});

test("only new work that was overloaded waits for the budget", async (t) => {
  t.mock.method(Budget.prototype, "take", () => false);
  const overloaded = await scriptedNode(t, ["OVERLOADED"]);
  assert.deepEqual([await commit(new Client(overloaded.url), 300), overloaded.requests.length], ["OVERLOADED", 1]);
  const electing = await scriptedNode(t, ["UNAVAILABLE", "hang up", "STALE_VIEW"]);
  assert.equal(await commit(new Client(electing.url)), "committed");
  const operator = new Client((await scriptedNode(t, ["OVERLOADED", "FORBIDDEN"])).url, { key: "secret" });
  assert.equal(await told(() => operator.revoke({ roots: ["r"], reason: "r" })), "FORBIDDEN");
});

test("retries are a share of what is served", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const budget = new Budget();
  const takeAll = (): number => (budget.take() ? 1 + takeAll() : 0);
  assert.equal(takeAll(), 32);
  for (let i = 0; i < 55; i++) budget.earn(i < 2);
  assert.equal(takeAll(), 7);
  now = 2000;
  assert.equal(takeAll(), 4);
});
