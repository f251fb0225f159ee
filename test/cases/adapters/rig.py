"""A cluster in front of an orders API, Redis, and drivers that use the checkout's SDKs with the real frameworks.

It needs what test/integration/adapters/setup.sh installs. No framework's tracing is on.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from patience import PATIENCE, TRY_AGAIN, repeat_set_up
from ports import claim_ports

CONTROL = "--control" in sys.argv
TOP = Path.cwd()
TOOLS = TOP / "test/integration/adapters/.venv/bin"
MODULES = TOP / "sdk/adapters/node_modules"
HERE = Path(__file__).resolve().parent
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class CannotTell(Exception):
    pass


def wait(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return found


def until(what, condition, seconds=PATIENCE):
    if found := wait(condition, seconds):
        return found
    raise CannotTell(f"it never happened that {what}")


class Api(BaseHTTPRequestHandler):
    """It obeys idempotency keys, so an order shows twice only if it came with two keys."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, text):
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        if not self.server.rig.before_read(self, ""):
            self.answer(200, "in stock")

    def do_POST(self):
        rig = self.server.rig
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if self.path == "/report":
            rig.events.append(body)
            try:
                rig.on.get(body, lambda: None)()
            except Exception as error:
                rig.trouble = error
            return self.answer(200, "")
        if rig.before_order(self, body):
            return
        with rig.lock:
            key = self.headers.get("Idempotency-Key") or object()
            if key not in rig.keys:
                rig.keys.add(key)
                rig.orders.append(body)
        if not rig.after_order(self, body):
            self.answer(201, "bought")


class Process:
    def __init__(self, argv, log, **options):
        self.log = log
        with open(log, "w") as out:
            self.popen = subprocess.Popen(argv, stdout=out, stderr=out, start_new_session=True, **options)

    def output(self):
        return self.log.read_text()

    def kill(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.popen.pid, signal.SIGKILL)
        self.popen.wait()

    def result(self, seconds=PATIENCE):
        until("a driver ended", lambda: self.popen.poll() is not None, seconds)
        lines = [line[8:] for line in self.output().splitlines() if line.startswith("result: ")]
        if not lines:
            raise CannotTell(f"a driver failed:\n{self.output()[-3000:]}")
        return lines[-1]


class Rig:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp())
        self.processes, self.cluster, self.trouble = [], None, None
        self.lock = threading.Lock()
        self.port = claim_ports()
        self.sdks, self.js = TOP, self.dir / "js"
        self.reset()

    def reset(self):
        self.orders, self.keys, self.events, self.on = [], set(), [], {}
        self.before_read = self.before_order = self.after_order = lambda request, body: False

    def start(self, flags):
        ThreadingHTTPServer.request_queue_size = 256
        server = ThreadingHTTPServer(("127.0.0.1", self.port), Api)
        server.rig, server.handle_error = self, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        api, file = f"http://127.0.0.1:{self.port}", self.dir / "fence/cluster.json"
        argv = ["dev", "--dir", self.dir / "fence", "--protect", f"orders={api}", "--services", "tickets,billing"]
        argv += ["--shards", "1", "--partitions", "1", "--finished-within", "billing=2s", *flags]
        self.cluster = Process([os.environ["ROOTFENCE"], *argv], self.dir / "cluster.log")
        until("the cluster was ready", lambda: file.exists() and file.stat().st_size)
        self.file = json.loads(file.read_text())
        self.node = self.file["nodes"][0]["url"]
        self.env = {
            "PATH": f"{TOOLS}:/usr/bin:/bin", "TMPDIR": str(self.dir), "TEST": api, "NODE": self.node,
            "ORDERS": ",".join(node["proxyUrl"] for node in self.file["nodes"] if node.get("proxyUrl")),
            "REDIS": str(self.port + 1), "CONTROL": "1" if CONTROL else "",
            "PYTHONPATH": f"{TOP / 'sdk/python/src'}:{self.dir}", "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUNBUFFERED": "1", "OPENBLAS_NUM_THREADS": "1", "C_FORCE_ROOT": "1",
            "OPENAI_AGENTS_DISABLE_TRACING": "1", "LANGSMITH_TRACING": "false", "LANGCHAIN_TRACING_V2": "false",
        }  # fmt: skip

    def close(self):
        for process in self.processes:
            if os.environ.get("VERBOSE"):
                print(f"--- {process.log.name}\n{process.output()[-5000:]}")
            if process.popen.returncode is None:
                process.kill()
        if self.cluster:
            self.cluster.popen.terminate()
            if not wait(lambda: self.cluster.popen.poll() is not None, 20):
                self.cluster.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def cli(self, *args):
        argv = [os.environ["ROOTFENCE"], *args, "--cluster", self.dir / "fence/cluster.json"]
        run = lambda: subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, cwd=self.dir)
        done = repeat_set_up(args, run, lambda done: done.returncode and done.stderr)
        if done.returncode:
            raise CannotTell(f"rootfence {args[0]} failed: {done.stdout} {done.stderr}")
        return done.stdout.strip()

    def call(self, method, **request):
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {self.file['operatorKey']}"}
        url = f"{self.node}/rootfence.v1.Authority/{method}"
        began, limit = time.monotonic(), PATIENCE
        while time.monotonic() < began + limit:
            try:
                with OPENER.open(
                    urllib.request.Request(url, json.dumps(request).encode(), headers), timeout=30
                ) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as error:
                failure, reason = error.read(), error.headers["Rootfence-Reason"]
                if reason == "PENDING":
                    return {}
                limit = PATIENCE if reason in TRY_AGAIN else 5
            except OSError as error:
                failure = error
            time.sleep(0.1)
        raise CannotTell(f"{method} failed: {failure}")

    def root(self, name):
        return self.cli("root", "create", name, "--service", "orders,tickets,billing")

    def carriers(self, root, name=""):
        listed = self.call("ListCarriers", root=root, epoch=1).get("carriers", [])
        return [carrier for carrier in listed if carrier["name"].startswith(name)]

    def age(self, root, token):
        """Make the root a long-lived one: it is nearly full, and so seals the carriers that have finished."""
        for batch in range(10):
            specs = [{"name": f"other {batch} {i}", "kind": "job", "services": ["tickets"]} for i in range(996)]
            others = self.call("Spawn", token=token, carriers=specs)["carriers"]
        while len(self.carriers(root, "other")) == 9960:
            for _ in range(10):
                self.call("FinishCarrier", token=others.pop()["token"])

    def use_sdks_of(self, release):
        """Have later drivers use the SDKs of a commit, or those of the checkout for None."""
        self.sdks, self.js = self.dir / f"sdks-{release}" if release else TOP, self.dir / (release or "") / "js"
        if not self.sdks.exists():
            self.sdks.mkdir()
            packed = subprocess.check_output(["git", "archive", release, "package.json", "sdk"], cwd=TOP)
            subprocess.run(["tar", "-x", "-C", self.sdks], input=packed, check=True)
        self.env["PYTHONPATH"] = f"{self.sdks / 'sdk/python/src'}:{self.dir}"

    def launch(self, program, *args, **env):
        log = self.dir / f"{len(self.processes)}.log"
        self.processes.append(Process([TOOLS / program, *args], log, cwd=self.dir, env=self.env | env))
        return self.processes[-1]

    def redis(self):
        server = self.launch("redis-server", "--bind", "127.0.0.1", "--port", self.env["REDIS"], "--save", "")
        until("Redis was ready", lambda: "Ready to accept" in server.output())

    def python(self, source, *args, **env):
        shutil.copy(HERE / "shared.py", self.dir)
        driver = self.dir / f"driver{len(self.processes)}.py"
        driver.write_text(source)
        return self.launch("python3", driver, *args, **env)

    def javascript(self, source, *args, **env):
        package = self.js / "node_modules/rootfence"
        if not package.exists():
            package.mkdir(parents=True)
            (self.js.parent / "node_modules").symlink_to(MODULES)
            shutil.copy(self.sdks / "package.json", package)
            shutil.copy(HERE / "shared.mjs", self.js)
            for project, out in (("sdk/typescript", "build"), ("sdk/adapters", "build/adapters")):
                shutil.copytree(self.sdks / project / "src", package / project / "src")
                shutil.copy(self.sdks / project / "tsconfig.json", package / project)
                argv = [MODULES / ".bin/tsc", "--project", project, "--outDir", out, "--noCheck"]
                subprocess.run(argv, cwd=package, env=self.env, check=True, timeout=PATIENCE)
        driver = self.js / f"driver{len(self.processes)}.mjs"
        driver.write_text(source)
        return self.launch("node", driver, *args, **env)


def main(play, declares_reads=True):
    """`play` returns whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        rig.start(["--reads-have-no-effects", "orders"] if declares_reads else [])
        wrong, saw = play(rig)
        if rig.trouble:
            raise rig.trouble
        status, saw = int(bool(wrong)), ("WRONG: " if wrong else "right: ") + saw
    except Exception as error:
        traceback.print_exc()
        status, saw = 2, f"cannot tell: {str(error).splitlines()[0] if str(error) else repr(error)}"
    finally:
        rig.close()
    print(saw)
    sys.exit(status)
