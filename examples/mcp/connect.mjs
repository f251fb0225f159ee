import { Client, StreamableHTTPClientTransport } from "@modelcontextprotocol/client";

/**
 * Returns the official client.
 * @param {string} url
 * @param {Record<string, string>} headers go on every request
 * @param {"auto" | "legacy" | { pin: string }} mode chooses the protocol's version
 */
export async function connect(url, headers, mode = "auto") {
  const client = new Client({ name: "example-agent", version: "1" }, { versionNegotiation: { mode } });
  await client.connect(new StreamableHTTPClientTransport(new URL(url), { requestInit: { headers } }));
  return client;
}
