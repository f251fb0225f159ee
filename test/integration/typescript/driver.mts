// The driver that package sdksuite describes.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import {
  type Attempt,
  Client,
  NotAcknowledged,
  NotDone,
  PartlyRebound,
  protectedFetch,
  protectedHeaders,
  type Resolution,
  type Revocation,
  RootfenceError,
} from "rootfence";

interface Request {
  id: number;
  op: string;
  token: string;
  service: string;
  key: string;
  times: number;
  bytes: number;
  status: number;
  read: boolean;
  voidable: boolean;
  epoch: number;
  carriers: string[];
  once: boolean;
  proxy: string;
  allow?: string[];
  operation: string;
}

const [url, upstream, caFile, lockFile] = process.argv.slice(2);
const client = new Client(url, { key: process.env.ROOTFENCE_KEY, tls: caFile ? { ca: readFileSync(caFile) } : {} });
const guard = client.guard("billing", { lockFile });

async function ask(path: string, attempt: Attempt): Promise<Resolution> {
  const response = await fetch(upstream + path, { method: "POST", body: JSON.stringify(attempt) });
  return { outcome: (await response.json()) as Resolution["outcome"] };
}

async function act(attempt: Attempt) {
  await ask("/before", attempt);
  if ((await ask("/act", attempt)).outcome === "failed") throw new NotDone("the attempt is void");
  await ask("/after", attempt);
  return { body: "done" };
}

async function guardAnswer({ token, key, status, read, voidable, operation }: Request): Promise<object> {
  let upstreamKey = "";
  const { outcome, replayed, declaration, result } = await guard.run(
    { token, key, read, voidable, operation },
    (attempt) => {
      upstreamKey = attempt.upstreamKey;
      if (!status) throw new Error("a timeout");
      return { body: key === "no body" ? "" : "the answer", status };
    },
  );
  return { outcome, replayed, declaration, upstreamKey, result: new TextDecoder().decode(result) };
}

async function foreign({ key }: Attempt): Promise<object> {
  const response = await fetch(`${upstream}/before`, { method: "POST", body: "{}" });
  const values: Record<string, unknown> = { response, text: "queued", "other fields": { statusCode: 202 } };
  return values[key] ?? { body: response.body };
}

function summary(r: Revocation): object {
  return { ...r, survivors: r.survivors.map((s) => `${s.carrier} ${s.bucket} ${s.reboundTo?.root ?? ""}`.trim()) };
}

async function revoke(root: string, once: boolean): Promise<object> {
  try {
    const revocations = await client.revoke({ roots: [root], reason: "a test" }, { retryForMs: once ? 0 : 60_000 });
    return { revocations: revocations.map(summary) };
  } catch (error) {
    if (!(error instanceof NotAcknowledged)) throw error;
    return { reason: error.reason, kind: error.kind, revocations: error.revocations.map(summary) };
  }
}

async function activity(root: string): Promise<object> {
  const { carriers, open, latest } = await client.getActivity(root);
  const counts = carriers.map((c) => `${c.id}: ${c.committed} committed, ${c.openPermits} open`);
  return { lines: [...counts, ...[...open, ...latest].map((c) => `${c.key} at ${c.service}: ${c.status}`)] };
}

async function busiest(root: string): Promise<object> {
  const { carriers } = await client.getTop({ root });
  return { lines: carriers.map((c) => `${c.carrier} at ${c.services}: ${c.effects}, ${Math.max(...c.effectRates)}`) };
}

async function incident(contains: string): Promise<object> {
  const { incidents } = await client.listIncidents({ contains, since: new Date(Date.now() - 3_600_000) });
  const { revokedBy, reason, revocations } = await client.getIncident(incidents[0].id);
  const bundle = Buffer.from(await client.getBundle(revocations, { title: reason })).toString("base64");
  return { lines: revocations.map((r) => `${revokedBy}: ${r.root} ${r.state}`), bundle };
}

function lifecycle({ key: root, epoch, token, once }: Request): Record<string, () => Promise<string[]>> {
  const [labels, reason] = [{ user: root }, "a test"];
  return {
    renew: async () => [(await client.renew({ root, epoch }, once ? { ttlMs: 50 } : {})).toISOString()],
    finish: async () => [(await client.finish(token)).reason],
    finishCarrier: async () => [await client.finishCarrier(token)],
    stop: async () => {
      const [stop] = await client.revokeCarrier({ carrier: root, reason });
      return [`${stop.stop?.carrier} ${stop.state} ${(await client.getCertificate(stop)).final}`];
    },
    suspend: async () =>
      (await client.suspend({ roots: [{ root, epoch }], reason })).map((s) => `${s.root} ${s.number} ${s.reason}`),
    resume: async () => (await client.resume({ roots: [root] })).map((each) => each.root),
    suspendAll: async () => (await client.suspendServices({ all: true, reason })).map((s) => s.state),
    suspendService: async () =>
      (await client.suspendServices({ services: [root], reason: "one" })).map((s) => s.service),
    suspendedServices: async () => (await client.listServiceSuspensions()).map((s) => s.reason),
    resumeAll: async () => (await client.resumeServices({ all: true })).map((s) => s.service),
    resumeService: async () => (await client.resumeServices({ services: [root] })).map((s) => s.service),
    block: async () => (await client.revoke({ labels, block: true, reason })).map((r) => r.root),
    blocks: async () => (await client.listBlocks()).map((b) => `${b.labels.user} ${b.reason}`),
    unblock: async () => (await client.unblock(labels)).map((b) => b.reason),
  };
}

async function perform(request: Request): Promise<object> {
  const { op, key: root, epoch } = request;
  if (op === "answer") return guardAnswer(request);
  if (op === "foreign") return { outcome: (await guard.run({ token: request.token, key: root }, foreign)).outcome };
  if (op === "post") {
    const send = protectedFetch(request.token, request.service, request.proxy);
    return { result: await (await send(request.key, { method: "POST", body: "{}" })).text() };
  }
  if (op === "create")
    return client.createRoot({ root, services: [request.service], labels: { "made by": "a driver" } });
  if (op === "mortal")
    return client.createRoot({ root, services: [request.service], labels: { user: root }, ttlMs: 3_600_000 });
  const step = lifecycle(request)[op];
  if (step) return { lines: await step() };
  if (op === "reauthorize") return client.reauthorize({ root, epoch });
  if (op === "rebind") return { rebound: await client.rebind(request.carriers, { root, epoch }) };
  if (op === "revoke") return revoke(root, request.once);
  if (op === "activity") return activity(root);
  if (op === "top") return busiest(root);
  if (op === "incident") return incident(root);
  if (op === "certificate") return client.getCertificate({ root, epoch });
  return performAsAgent(request);
}

async function performAsAgent({ op, token, service, key, times, bytes, allow }: Request): Promise<object> {
  if (op === "spawn")
    return { token: (await client.spawn(token, [{ name: key, services: [service], allow }]))[0].token };
  if (op === "headers") return { headers: protectedHeaders(token, service, key) };
  if (op === "resolve") {
    const resolves = (scope: string) => scope === "";
    void guard.runResolver((attempt) => ask("/resolve", attempt), new AbortController().signal, resolves);
    return {};
  }
  const call = (key: string) => {
    const effect = { token, key, payload: bytes ? new Uint8Array(bytes) : key };
    if (op === "commit") return client.commit(service, effect);
    return guard.run({ ...effect, voidable: true }, times ? () => {} : act);
  };
  const began = process.cpuUsage();
  for (let n = 1; n < times; n++) await call(`${key}-${n}`);
  const { outcome, replayed, result } = await call(key);
  const { user, system } = process.cpuUsage(began);
  return { outcome, replayed, result: new TextDecoder().decode(result), cpu: user + system };
}

createInterface(process.stdin).on("line", async (line) => {
  const request: Request = JSON.parse(line);
  const reply = await perform(request).catch((error) => {
    if (!(error instanceof RootfenceError)) throw error;
    const rebound = error instanceof PartlyRebound ? error.rebound : [];
    return { reason: error.reason, kind: error.kind, message: error.message, rebound };
  });
  console.log(JSON.stringify({ id: request.id, ...reply }));
});
