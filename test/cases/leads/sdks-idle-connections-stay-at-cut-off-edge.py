# mark: fixed
"""A Python and a TypeScript client have the URL of a layer 4 balancer that leaves open connections alone. Each has just made
150 calls at once, so it has many idle connections. Their edge is cut off from the nodes, and 8 s later they revoke.
With --control they made those calls one at a time.

The TypeScript client is tried only if sdk/typescript has been built.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

import edgerig as rig

PYTHON = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, "sdk/python/src")
from rootfence import Client, Error
client = Client(sys.argv[2:], key=sys.argv[1])
grant = client.create_root("python", ["tickets"])
print("begun", flush=True)
input()
with ThreadPoolExecutor(int(os.environ["AT_ONCE"])) as threads:
    list(threads.map(lambda n: client.create_root(f"python-{n}", ["tickets"]), range(150)))
print("ready", flush=True)
input()
try:
    client.revoke(grant, reason="test")
    print("OK")
except Error as error:
    print(error.reason)
"""

TYPESCRIPT = """
const { Client } = await import(process.cwd() + "/sdk/typescript/dist/src/index.js");
const client = new Client(process.argv.slice(2), { key: process.argv[1] });
const grant = await client.createRoot({ root: "typescript", services: ["tickets"] });
console.log("begun");
await new Promise((go) => process.stdin.once("data", go));
let made = 0;
const create = async () => {
  while (made < 150) await client.createRoot({ root: "typescript-" + made++, services: ["tickets"] });
};
await Promise.all(Array.from({ length: Number(process.env.AT_ONCE) }, create));
console.log("ready");
await new Promise((go) => process.stdin.once("data", go));
console.log(await client.revoke({ roots: [grant], reason: "test" }).then(() => "OK", (error) => error.reason));
process.exit(0);
"""


def balancer(network, edges):
    """Returns its URL, and the list of the edges that it has chosen. It prefers the first."""
    listener, chosen = socket.create_server(("127.0.0.1", 0), backlog=512), []

    def serve(near):
        with contextlib.suppress(OSError, StopIteration), near:
            edge = next(e for e in edges if rig.request(e["url"], "GET", "/readyz")[0] == 200)
            chosen.append(edge["name"])
            with socket.create_connection(("127.0.0.1", int(edge["url"].rsplit(":", 1)[1]))) as far:
                threading.Thread(target=network.copy, args=(far, near), daemon=True).start()
                network.copy(near, far)

    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}", chosen


def case():
    with rig.Cluster("--edges", "2", "--services", "tickets") as cluster:
        network = rig.Network(cluster, cluster.edges)
        url, chosen = balancer(network, cluster.edges)
        os.environ["AT_ONCE"] = "1" if rig.CONTROL else "150"
        programs = {"python": ["sdk/python/.venv/bin/python3", "-c", PYTHON]}
        if os.path.exists("sdk/typescript/dist/src/index.js"):
            programs["typescript"] = ["node", "--input-type=module", "-e", TYPESCRIPT]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": None, "text": True, "bufsize": 1}
        clients = {name: cluster.launch([*argv, cluster.key, url], **pipes) for name, argv in programs.items()}
        for client in clients.values():
            client.stdout.readline()
        cluster.pause(cluster.edges[0])  # A short stall makes sure that the calls overlap.
        for client in clients.values():
            print("go", file=client.stdin)
        time.sleep(0.4)
        cluster.resume(cluster.edges[0])
        if any(client.stdout.readline() != "ready\n" for client in clients.values()):
            raise rig.CannotTell("a client did not start")
        lost = cluster.edges[0]
        network.cut(lost["name"])
        time.sleep(8)
        began = time.monotonic()
        for client in clients.values():
            print("go", file=client.stdin)
        ends = {name: client.stdout.readline().strip() for name, client in clients.items()}
        took, connections = time.monotonic() - began, {name: chosen.count(name) for name in chosen}
        rig.wait_for(lambda: rig.request(lost["url"], "GET", "/readyz")[0] != 200, 10, "the edge is not cut off")
        states = {name: cluster.must("Authority/GetRevocation", {"root": name}, url)["state"] for name in clients}
        return set(ends.values()) != {"OK"}, (
            f"with {lost['name']} cut off, the revokes ended as {ends} after {took:.0f} s; connections went to "
            f"{connections}; a new one to the same URL finds the roots {states}"
        )


rig.main(case)
