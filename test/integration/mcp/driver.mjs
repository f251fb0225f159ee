// Makes the calls that it reads, one JSON object to a line and all at once, with the official client.
import { createInterface } from "node:readline";
import { connect } from "../../../examples/mcp/connect.mjs";

/**
 * @typedef {Awaited<ReturnType<typeof connect>>} Client
 * @typedef {object} Call
 * @property {number} id
 * @property {string} url
 * @property {string} [version]
 * @property {Record<string, string>} [headers]
 * @property {Parameters<Client["callTool"]>[0]} [params]
 */

/** @param {Call} call */
async function begin({ url, headers, version }) {
  const client = await connect(url, headers ?? {}, version ? { pin: version } : "legacy");
  // Listing first makes the client hold results against the tools' output schemas.
  return { client, listed: await client.listTools() };
}

/** @type {Map<string, ReturnType<typeof begin>>} */
const clients = new Map();

/**
 * @param {Call} call
 * @returns {Promise<object>}
 */
async function answer(call) {
  const name = JSON.stringify([call.url, call.headers, call.version]);
  const begun = clients.get(name) ?? begin(call);
  clients.set(name, begun);
  begun.catch(() => clients.delete(name));
  const { client, listed } = await begun;
  if (!call.params) return listed;
  return client.callTool(call.params).catch((error) => {
    if (!String(error).includes("this session has ended")) throw error;
    // MCP has a client begin a new session after a 404.
    if (clients.get(name) === begun) clients.delete(name);
    return answer(call);
  });
}

for await (const line of createInterface({ input: process.stdin })) {
  /** @type {Call} */
  const call = JSON.parse(line);
  answer(call)
    .catch((error) => ({ error: String(error) }))
    .then((reply) => console.log(JSON.stringify({ ...reply, id: call.id })));
}
process.exit();
