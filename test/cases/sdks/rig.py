"""A TLS cluster from `rootfence init`, in front of a small HTTP API, and the checkout's SDKs.

A script that imports it goes on under the Python that test/integration/python/setup.sh installs.
"""

import contextlib
import http.server
import json
import os
import pathlib
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from patience import PATIENCE
from ports import claim_ports

TOOLS = pathlib.Path("sdk/python/.venv").resolve()
if pathlib.Path(sys.prefix).resolve() != TOOLS:
    os.execv(TOOLS / "bin/python3", [TOOLS / "bin/python3", *sys.argv])
sys.path.insert(0, "sdk/python/src")
CONTROL = "--control" in sys.argv


class Api(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_POST(self):
        self.server.done.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.send_response(201)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")


class Fence:
    def __init__(self, stack):
        self.program = os.path.abspath(shutil.which(os.environ["ROOTFENCE"]))
        self.dir = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        port = claim_ports()
        http.server.ThreadingHTTPServer.request_queue_size = 256
        self.api = http.server.ThreadingHTTPServer(("127.0.0.1", port), Api)
        self.api.done = []
        threading.Thread(target=self.api.serve_forever, daemon=True).start()
        stack.callback(self.api.shutdown)
        (self.dir / "description.json").write_text(json.dumps({
            "version": 1, "dataDir": "data", "firstPort": port + 2, "tls": True, "edges": 0,
            "machines": [{"host": f"127.0.0.{n}"} for n in (1, 2, 3)],
            "services": [
                {"name": "payments", "handler": "payments"},
                {"name": "orders", "handler": "http", "upstream": f"http://127.0.0.1:{port}"},
            ],
        }))  # fmt: skip
        self.run("init", "description.json", "--out", "cluster", check=True)
        for config in sorted(self.dir.glob("cluster/nodes/*/node.json")):
            self.run("bootstrap", "--config", config, check=True)
            node = subprocess.Popen([self.program, "serve", "--config", config], stderr=subprocess.DEVNULL)
            stack.callback(node.wait, PATIENCE)
            stack.callback(node.terminate)
        deadline = time.monotonic() + PATIENCE
        while self.run("status", "--cluster", "cluster/cluster.json").returncode != 0:
            need(time.monotonic() < deadline, "the cluster did not start")
            time.sleep(0.3)
        cluster = json.loads((self.dir / "cluster/cluster.json").read_text())
        self.url, self.key = cluster["nodes"][0]["url"], cluster["operatorKey"]
        self.proxy = next(node["proxyUrl"] for node in cluster["nodes"] if node.get("proxyUrl"))
        self.ca = str(self.dir / "cluster/ca.pem")
        self.tls = ssl.create_default_context(cafile=self.ca)

    def run(self, *args, check=False):
        return subprocess.run([self.program, *args], cwd=self.dir, capture_output=True, timeout=PATIENCE, check=check)

    def root(self):
        """Return a client, and the token of a root with both services."""
        from rootfence import Client

        client = Client(self.url, key=self.key, tls=self.tls)
        return client, client.create_root("run-1", ["orders", "payments"], retry_for=PATIENCE).token

    def javascript(self, source, **env):
        """Run a module, which imports the SDK from ./sdk/src/index.js, and return what it prints."""
        if not (self.dir / "sdk").exists():
            argv = ["node_modules/.bin/tsc", "--outDir", self.dir / "sdk", "--noCheck"]
            subprocess.run(argv, cwd="sdk/typescript", check=True, timeout=PATIENCE)
            (self.dir / "package.json").write_text('{"type": "module"}')
        (self.dir / "driver.js").write_text(source)
        env = {"PATH": os.environ["PATH"], "NODE": self.url, "PROXY": self.proxy, "CA": self.ca, **env}
        return subprocess.check_output(["node", self.dir / "driver.js"], env=env, text=True, timeout=PATIENCE).strip()


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def main(case):
    """Run case(fence), which returns whether the bug showed, and what it saw."""
    try:
        with contextlib.ExitStack() as stack:
            wrong, seen = case(Fence(stack))
    except Exception as error:
        traceback.print_exc()
        print(f"could not tell: {error}")
        sys.exit(2)
    print(("WRONG: " if wrong else "right: ") + seen)
    sys.exit(1 if wrong else 0)
