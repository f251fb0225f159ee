# mark: fixed
"""No fault, and no helper. Under --reads-have-no-effects an agent reads a file that does not exist at a stdio server of
the official SDK, which answers at once with -32603. With --control the file exists.

By default the process is shared, and the revoke must be acknowledged.
With --stop each root has its process, a sibling has a call of 25 s under way, and the reader's stop must not wait for it.
With --suspend the root is suspended and resumed, and a sibling must keep its state in the process."""

import sys
import threading
import time

from rig import CONTROL, Agent, main

SERVER = """import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { McpServer, ResourceTemplate } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StdioServerTransport } from "@modelcontextprotocol/sdk/server/stdio.js";
const server = new McpServer({ name: "notes", version: "1" }), text = (text) => ({ content: [{ type: "text", text }] });
let count = 0;
server.registerTool("count", {}, async () => text(String(++count)));
server.registerTool("build", {}, async () => (await sleep(25000), text("built")));
server.registerResource("note", new ResourceTemplate("note:///{name}", { list: undefined }), {}, async (uri, { name }) =>
  ({ contents: [{ uri: uri.href, text: await readFile(new URL(name, import.meta.url), "utf8") }] }));
await server.connect(new StdioServerTransport());
"""


def body(rig):
    stops, suspends = "--stop" in sys.argv, "--suspend" in sys.argv
    rig.cluster("tools")
    rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    rig.save("there", "hello")
    shared = [] if stops or suspends else ["--shared-process"]
    gateway = rig.gateway("--lock-file", rig.path("lock"), *shared, "--", "node", rig.node_server(SERVER))
    root = rig.root("run")
    reader, other = rig.spawn(root, "reader"), rig.spawn(root, "sibling")
    sibling = Agent(gateway.url, other["token"])
    sibling.call("count")
    read = Agent(gateway.url, reader["token"]).ask(
        "resources/read", uri="note:///" + ("there" if CONTROL else "missing")
    )
    saw = f"the read got {read.get('error', {}).get('code', 'a result')}; "
    if suspends:
        rig.cli("suspend", "run", "--reason", "a look")
        rig.cli("resume", "run")
        time.sleep(1)
        got = sibling.call("count")
        return got.get("result", {}).get("content") != [
            {"type": "text", "text": "2"}
        ], saw + f"the sibling then got {got}"
    if stops:
        threading.excepthook = lambda _: None  # The call is cut off when the script ends.
        threading.Thread(target=lambda: sibling.call("build"), daemon=True).start()
        time.sleep(1)
    what = ["--carrier", reader["id"]] if stops else ["run"]
    done = rig.cli("revoke", *what, "--reason", "a check", "--yes", "--wait", "15s", must=False)
    assert done.returncode in (0, 3), done
    return done.returncode != 0, saw + f"revoke exited {done.returncode}: {(done.stdout + done.stderr)[-600:]}"


main(body)
