# mark: by-hand
"""Idle carriers of some roots do not stall another root's calls.

The gateway has one core. Up to eight roots each start one helper at a Node.js server, and each of their 300 carriers makes one
call and then rests. Another root's calls are timed meanwhile. --control starts no helpers.
"""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Agent, main

SERVER = """import { spawn } from "node:child_process";
import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StdioServerTransport } from "@modelcontextprotocol/sdk/server/stdio.js";

const server = new McpServer({ name: "s", version: "1" });
server.registerTool("echo", {}, async () => ({ content: [] }));
server.registerTool("browse", {}, async () => (spawn("sleep", ["600"], { stdio: "ignore" }), { content: [] }));
await server.connect(new StdioServerTransport());
"""


def body(rig):
    rig.cluster("tools")
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", "node", rig.node_server(SERVER))
    os.sched_setaffinity(0, cores)
    connect = lambda token: Agent(gateway.url, token, "2026-07-28")
    other = connect(rig.spawn(rig.root("other"), "agent")["token"])

    def milliseconds():
        began = time.time()
        other.call("echo")
        return 1000 * (time.time() - began)

    def busy():
        with open(f"/proc/{gateway.pid}/stat") as f:
            return sum(map(int, f.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    before, resting, give_up = statistics.median(milliseconds() for _ in range(9)), 0, time.time() + 50
    for root in range(8):
        tokens = rig.cli(
            "spawn", *map(str, range(300)), "--service", "tools", "--token", rig.root(f"run-{root}")
        ).stdout.split()
        connect(tokens[0]).call("echo" if CONTROL else "browse")
        with ThreadPoolExecutor(50) as pool:
            resting += 1 + sum(
                pool.map(lambda token: time.time() < give_up and bool(connect(token).call("echo")), tokens[1:])
            )
        if time.time() > give_up:
            break
    used = busy()
    time.sleep(3)
    used = (busy() - used) / 3
    after = statistics.median(milliseconds() for _ in range(9))
    return after > max(100, 10 * before), (
        f"with {resting} resting carriers the idle gateway uses {used:.2f} of its core, and another root's call takes {after:.0f} ms, against {before:.0f} ms before"
    )


main(body)
