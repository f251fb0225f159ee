// The shared vectors, and a node that answers from a script.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type IncomingHttpHeaders } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { type Receipt, RootfenceError } from "../src/index.js";

export function vectors(name: string) {
  return JSON.parse(readFileSync(new URL(`../../../vectors/${name}`, import.meta.url), "utf8"));
}

export const token: string = vectors("tokens.json").parse[0].token;

export const isReason = (answer: string) => /^[A-Z_]+$/.test(answer);

/** Returns what a caller learns: the value, a receipt's outcome, or the error's reason. */
export async function told(call: () => unknown): Promise<unknown> {
  try {
    const value = (await call()) as Partial<Receipt> | undefined;
    const read = value?.outcome === "read" ? ` ${Buffer.from(value.result ?? [])}` : "";
    return value?.outcome ? `${value.replayed ? "replayed " : ""}${value.outcome}${read}` : value;
  } catch (error) {
    if (error instanceof RootfenceError) return error.reason;
    throw error;
  }
}

/** Takes its answers to Commit from the list, and then `forever`. Its map has the nodes in `members`. */
export async function scriptedNode(t: TestContext, answers: string[] = [], forever = "committed") {
  const server = createServer(async (request, response) => {
    const body = await json(request);
    if (request.url?.endsWith("/GetMap")) {
      const nodes = node.members.map((url, i) => ({ id: String(i + 1), url }));
      const members = nodes.map(({ id }) => id);
      if (node.authority) nodes.push({ id: "0", url: node.authority });
      const groups = [
        { kind: "sink", service: "mail", members },
        { kind: "authority", members: node.authority ? ["0"] : members },
      ];
      const map = { clusterId: "c", version: String(node.version), nodes, groups };
      response.end(JSON.stringify(node.edge ? { edge: node.edge, map } : { node: node.id, map }));
      return;
    }
    const answer = answers.shift() ?? forever;
    node.requests.push({ headers: request.headers, body });
    if (answer === "hang up") request.socket.destroy();
    else if (answer === "no authority") {
      response.writeHead(400, { "Rootfence-Reason": "INVALID" }).end('{"message": "this node is no authority"}');
    } else if (Number(answer)) response.writeHead(Number(answer)).end("{}");
    else if (isReason(answer)) response.writeHead(500, { "Rootfence-Reason": answer }).end("{}");
    else if (answer !== "silence") response.end(JSON.stringify({ receipt: { id: "mail.0-1", outcome: answer } }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const requests: { headers: IncomingHttpHeaders; body: unknown }[] = [];
  const node = { server, url, requests, members: [url], authority: "", id: "1", edge: "", version: 1, connections: 0 };
  server.on("connection", () => node.connections++);
  return node;
}
