# mark: fixed
"""A tool asks on the session's stream while older calls, which end in time, are in the last quarter of --timeout.
The person accepts within half a second, and that must reach the tool. With --control the other calls are young."""

import threading
import time

from rig import CONTROL, Agent, main, wait_for

from ports import claim_ports

SERVER = """import { randomUUID } from "node:crypto";
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";

const note = (what) => appendFileSync(process.env.EFFECTS, JSON.stringify(what) + "\\n");
const text = (text) => ({ content: [{ type: "text", text }] }), sessions = new Map();

async function begin() {
  const server = new McpServer({ name: "shop", version: "1" });
  server.registerTool("search", {}, async () => (note("searching"), await sleep(11500), text("found")));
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
ROUNDS, OTHERS = 2, 30


def body(rig):
    rig.cluster("tools")
    port = claim_ports()
    rig.launch(["node", rig.node_server(SERVER), str(port)])
    wait_for(rig.effects, 20, "the server does not listen")
    gateway = rig.gateway(
        "--lock-file", rig.path("lock"), "--timeout", "12s", "--upstream", f"http://127.0.0.1:{port}/mcp"
    )
    agent = Agent(gateway.url, rig.spawn(rig.root("run"), "agent")["token"], capabilities={"elicitation": {"form": {}}})

    def person(_):
        time.sleep(0.5)
        return {"action": "accept", "content": {}}

    for n in range(ROUNDS):
        others = [threading.Thread(target=lambda: agent.call("search", on_question=person)) for _ in range(OTHERS)]
        for other in others:
            other.start()
        time.sleep(1 if CONTROL else 9.7)
        agent.call("buy", f"order-{n}", on_question=person)
        for other in others:
            other.join()
        again = agent.call("buy", f"order-{n}", on_question=person)["result"]["content"][0]["text"]
    bought = rig.effects().count("bought")
    return bought != ROUNDS, f"the person accepted {ROUNDS} orders, and {bought} were made; a repeat gets {again!r}"


main(body)
