// The service that main.go describes, on the TypeScript guard.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { Client } from "rootfence";

const { ROOTFENCE_URL = "", ROOTFENCE_KEY, SERVICE = "", UPSTREAM, TIMEOUT } = process.env;
const guard = new Client(ROOTFENCE_URL, { key: ROOTFENCE_KEY }).guard(SERVICE);
const firstCalls = new Map<string, AbortController>();

async function act(cell: string) {
  const call = new AbortController();
  if (!firstCalls.has(cell)) firstCalls.set(cell, call);
  setTimeout(() => call.abort(), Number(TIMEOUT) * 1000);
  // After a 421, fetch itself sends any body but a stream again.
  const once = { body: new Blob([cell]).stream(), duplex: "half" as const };
  const response = await fetch(`${UPSTREAM}/api`, { method: "POST", ...once, signal: call.signal });
  const body = await response.text();
  return response.status === 202 && process.env.SLIPS ? {} : { body, status: response.status };
}

const server = createServer(async (request, response) => {
  const cell = await text(request);
  if (request.url === "/cancel") {
    firstCalls.get(cell)?.abort();
    response.end();
    return;
  }
  const { "rootfence-token": token, "idempotency-key": key } = request.headers;
  const said = await guard
    .run({ token: String(token), key: String(key), payload: cell }, () => act(cell))
    .then((receipt) => `${receipt.outcome} ${new TextDecoder().decode(receipt.result)}`, String);
  response.end(said);
});
server.listen(0, "127.0.0.1", () => {
  console.log(`listening on http://127.0.0.1:${(server.address() as AddressInfo).port}`);
});
