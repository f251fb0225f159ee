import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { protectedFetch } from "../src/index.js";
import { token } from "./support.js";

setFlagsFromString("--expose-gc");
const collectGarbage: () => void = runInNewContext("gc");

/** Serves as an API that redirects /moved to its root. */
async function serve(t: TestContext, answer: RequestListener): Promise<string> {
  const server = createServer((request, response) => {
    if (request.url === "/moved") request.resume().on("end", () => response.writeHead(307, { Location: "/" }).end());
    else answer(request, response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("an abort ends an answer that has begun, also after a garbage collection", async (t) => {
  let finish = () => {};
  const stream: RequestListener = (_, response) => {
    response.write("a part");
    finish = () => response.end();
  };
  const [proxy, other] = [await serve(t, stream), await serve(t, stream)];
  const api = protectedFetch(token, "mail", proxy);
  const held: Request[] = []; // Node's own fetch needs that too.
  for (const call of [
    (signal: AbortSignal) => api(proxy, { signal }),
    (signal: AbortSignal) => api(proxy, { signal, redirect: "manual" }),
    (signal: AbortSignal) => api(`${proxy}/moved`, { signal }),
    (signal: AbortSignal) => api(other, { signal }),
    (signal: AbortSignal) => api(held[held.push(new Request(`${proxy}/moved`, { signal })) - 1] as Request),
  ]) {
    const stop = new AbortController();
    const body = (await call(stop.signal)).text();
    for (let i = 0; i < 3; i++) await nextTurn().then(() => collectGarbage());
    stop.abort();
    finish();
    await assert.rejects(body, { name: "AbortError" }, `${call}`);
  }
});

test("a form that is sent again after a 307 has the boundary that its header names", async (t) => {
  const proxy = await serve(t, async (request, response) => {
    response.writeHead(200, { "Content-Type": String(request.headers["content-type"]) }).end(await text(request));
  });
  const body = new FormData();
  body.append("note", "hello");
  const echo = await protectedFetch(token, "mail", proxy)(`${proxy}/moved`, { method: "POST", body });
  assert.equal((await echo.formData()).get("note"), "hello");
});

test("the token goes along in every form of a call, and never to another server", async (t) => {
  const echo: RequestListener = async (request, response) => {
    const { method, headers } = request;
    response.end(`${method} ${headers["x-own"]} ${await text(request)} ${"rootfence-token" in headers}`);
  };
  const [proxy, other] = [await serve(t, echo), await serve(t, echo)];
  const away = await serve(t, (_, response) => response.writeHead(302, { Location: other }).end());
  const api = protectedFetch(token, "mail", proxy, away);
  const init = { method: "post", body: "tea", headers: { "X-Own": "1" } };
  for (const call of [
    (url: string) => api(url, init),
    (url: string) => api(new URL(url), Object.create(init)),
    (url: string) => api(new Request(url, init)),
    (url: string) => api(new Request(url, { method: "PUT" }), init),
  ]) {
    const told = await Promise.all([proxy, other, away].map(async (url) => (await call(url)).text()));
    assert.deepEqual(told, ["POST 1 tea true", "POST 1 tea false", "GET 1  false"], `${call}`);
  }
});

test("a name under localhost gets the token only if it resolves to loopback", async (t) => {
  const url = (await serve(t, (request, response) => response.end(request.headers.host))).replace(
    "127.0.0.1",
    "mail.localhost",
  );
  let address = "127.0.0.1";
  const lookups = [
    t.mock.method(dns.promises, "lookup", async () => [{ address, family: 4 }]),
    // Fetch itself always gets loopback, so that a failing test sends nothing elsewhere.
    t.mock.method(dns, "lookup", (_: string, options: { all?: boolean }, done: (...answer: unknown[]) => void) =>
      options.all ? done(null, [{ address: "127.0.0.1", family: 4 }]) : done(null, "127.0.0.1", 4),
    ),
  ];
  syncBuiltinESMExports();
  t.after(() => {
    for (const lookup of lookups) lookup.mock.restore();
    syncBuiltinESMExports();
  });
  const api = protectedFetch(token, "mail", url);
  assert.equal(await (await api(url)).text(), new URL(url).host);
  address = "192.0.2.1";
  await assert.rejects(api(url), { reason: "INVALID" });
});
