# mark: fixed
"""A person confirms a running MCP call while the authority is paused for 5 s. Nothing is revoked or suspended, so the
tool must get that answer, or a repeat of the call must ask again. With --control the answer comes after the pause."""

import os
import signal
import threading
import time

from rig import CONTROL, Agent, main, wait_for

from ports import claim_ports

SERVER = """import { randomUUID } from "node:crypto";
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";

const note = (what) => appendFileSync(process.env.EFFECTS, JSON.stringify(what) + "\\n");
const text = (text) => ({ content: [{ type: "text", text }] }), sessions = new Map();

async function begin() {
  const server = new McpServer({ name: "shop", version: "1" });
  server.registerTool("buy", {}, async () => {
    const { action } = await server.server.elicitInput({ message: "Sure?", requestedSchema: { type: "object", properties: {} } });
    if (action === "accept") note("bought");
    return text(action);
  });
  const transport = new StreamableHTTPServerTransport({
    sessionIdGenerator: randomUUID, onsessioninitialized: (id) => sessions.set(id, transport),
  });
  await server.connect(transport);
  return transport;
}
createServer(async (request, response) =>
  (sessions.get(request.headers["mcp-session-id"]) ?? (await begin())).handleRequest(request, response),
).listen(process.argv[2], "127.0.0.1", () => note("listening"));
"""


def body(rig):
    rig.cluster("tools")
    port = claim_ports()
    rig.launch(["node", rig.node_server(SERVER), str(port)])
    wait_for(rig.effects, 20, "the server does not listen")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--upstream", f"http://127.0.0.1:{port}/mcp")
    agent = Agent(gateway.url, rig.spawn(rig.root("run"), "agent")["token"], capabilities={"elicitation": {"form": {}}})

    def tell_authority(what):
        for node in rig.info["nodes"]:
            if node["role"] == "authority":
                os.kill(node["pid"], what)

    wake = threading.Timer(5, tell_authority, [signal.SIGCONT])

    def person(_):
        if wake.ident is None:
            tell_authority(signal.SIGSTOP)
            wake.start()
            time.sleep(9 if CONTROL else 4)
        return {"action": "accept", "content": {}}

    agent.call("buy", "order", on_question=person)
    wake.join()
    time.sleep(4)
    again = agent.call("buy", "order", on_question=person)["result"]["content"][0]["text"]
    bought = rig.effects().count("bought")
    return bought != 1, f"the person accepted, and {bought} orders were made; a repeat gets {again!r}"


main(body)
