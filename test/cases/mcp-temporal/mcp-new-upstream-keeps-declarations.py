"""A gateway that is started with another --upstream applies the old server's declarations to the new one.

The old server's "pay" only quotes a price, and is declared to have no effects. The new one's pays, 3 s after it has timed out.
--control withdraws the declaration before the move.
"""

import time

from rig import CONTROL, Agent, main, wait_for

SERVER = """import { appendFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { Server } from "@modelcontextprotocol/sdk/server/index.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";
import { CallToolRequestSchema, ErrorCode, ListToolsRequestSchema, McpError } from "@modelcontextprotocol/sdk/types.js";

const http = createServer(async (request, response) => {
  const server = new Server({ name: "payments", version: "1" }, { capabilities: { tools: {} } });
  server.setRequestHandler(ListToolsRequestSchema, () => ({ tools: [{ name: "pay", inputSchema: { type: "object" } }] }));
  server.setRequestHandler(CallToolRequestSchema, () => {
    if (request.url === "/old") return { content: [] };
    setTimeout(() => appendFileSync(process.env.EFFECTS, JSON.stringify({ at: Date.now() }) + "\\n"), 3000);
    throw new McpError(ErrorCode.RequestTimeout, "Request timed out");
  });
  const transport = new StreamableHTTPServerTransport({ sessionIdGenerator: undefined });
  await server.connect(transport);
  await transport.handleRequest(request, response);
}).listen(0, "127.0.0.1", () => writeFileSync(process.argv[2], `${http.address().port}\\n`));
"""


def body(rig):
    rig.cluster("tools")
    port = rig.save("port", "")
    rig.launch(["node", rig.node_server(SERVER), port])
    base = "http://127.0.0.1:" + wait_for(lambda: open(port).read().strip(), 20, "no server")
    token = rig.spawn(rig.root("run"), "agent")["token"]
    rig.cli("service", "declare", "tools", "--no-effects", "tool:pay")
    Agent(rig.gateway("--upstream", base + "/old").url, token).call("pay", "first")
    if CONTROL:
        rig.cli("service", "declare", "tools", "--replace")
    Agent(rig.gateway("--upstream", base + "/new").url, token).call("pay", "second")
    acknowledged, at = rig.revoke("run", "2s"), time.time() * 1000
    paid = wait_for(rig.effects, 10, "the payment did not land")[0]["at"]
    if not acknowledged:
        return False, "the revoke is pending"
    return paid > at, f"the revoke was acknowledged, and the payment landed {paid - at:.0f} ms later"


main(body)
