"""A `rootfence dev` cluster in front of a small HTTP API, driven only through the command line."""

import contextlib
import http.server
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

from patience import PATIENCE, repeat_set_up

CONTROL = "--control" in sys.argv


class Api(http.server.BaseHTTPRequestHandler):
    """POST /NNN does its work and answers with the status NNN. Any other path answers 201."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        self.server.done.append(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode())
        self.send_response(int(self.path[1:]) if self.path[1:].isdigit() else 201)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")


class Fence:
    def __init__(self, stack):
        self.program = os.path.abspath(shutil.which(os.environ["ROOTFENCE"]))
        self.dir = pathlib.Path(tempfile.mkdtemp())
        stack.callback(shutil.rmtree, self.dir, ignore_errors=True)
        self.api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Api)
        self.api.done = []
        threading.Thread(target=self.api.serve_forever, daemon=True).start()
        stack.callback(self.api.shutdown)
        cluster = self.dir / "fence/cluster.json"
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("ROOTFENCE_")}
        self.env |= {"ROOTFENCE_CLUSTER": str(cluster), "XDG_CACHE_HOME": str(self.dir / "cache")}
        dev = subprocess.Popen(
            [self.program, "dev", "--dir", "fence", "--protect", f"orders=http://127.0.0.1:{self.api.server_port}"],
            cwd=self.dir,
            env=self.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        stack.callback(dev.wait, PATIENCE)
        stack.callback(dev.terminate)
        deadline = time.monotonic() + PATIENCE
        while not cluster.exists():
            if dev.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the cluster did not start")
            time.sleep(0.1)
        self.proxy = next(n["proxyUrl"] for n in json.loads(cluster.read_text())["nodes"] if n.get("proxyUrl"))

    def run(self, *args):
        done = subprocess.run(
            [self.program, *args],
            cwd=self.dir,
            env=self.env,
            text=True,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            timeout=PATIENCE,
        )
        print(f"$ rootfence {' '.join(a[:40] for a in args)}  [exit {done.returncode}]")
        return done

    def must(self, *args):
        done = repeat_set_up(args, lambda: self.run(*args), lambda done: done.returncode and done.stderr)
        if done.returncode != 0:
            raise RuntimeError(f"{args[0]} exited {done.returncode}: {done.stderr.strip()[-300:]}")
        return done.stdout.strip()

    def root(self, name, *flags):
        return self.must("root", "create", name, "--service", "orders", *flags)

    def spawn(self, parent, name):
        return self.must("spawn", name, "--service", "orders", "--token", parent)

    def post(self, token, key, want=201):
        """Send one request through the proxy, which the API answers with the status `want` if it gets there."""
        headers = {"Rootfence-Token": token, "Idempotency-Key": key}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        end = time.monotonic() + PATIENCE
        while True:
            try:
                status = opener.open(
                    urllib.request.Request(f"{self.proxy}/{want}", key.encode(), headers), timeout=30
                ).status
            except urllib.error.HTTPError as error:
                status = error.code
            if status not in (429, 503) or time.monotonic() > end:
                return status
            time.sleep(0.2)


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
