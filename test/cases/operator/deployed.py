"""A cluster as docs/deploy.md makes it: `init`, TLS, three machines (loopback addresses), and edges."""

import base64
import hashlib
import http.client
import http.server
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

from patience import PATIENCE, repeat_set_up
from ports import claim_ports

CONTROL = "--control" in sys.argv
NEW, OLD = os.environ.get("ROOTFENCE"), os.environ.get("ROOTFENCE_0_5")
RETRY = {"STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN", "IN_PROGRESS", "NO_ANSWER", "PENDING"}
TOKEN_CALLS = ("Authority/Spawn", "Sink/Commit", "Authority/FinishCarrier", "Authority/Finish")
SECRET = "only-the-proxy-knows-0123"


class Broken(Exception):
    """The script itself could not do its work."""


def need(holds, what):
    if not holds:
        raise Broken(what)


def wait_for(condition, seconds, what=None):
    end = time.monotonic() + seconds
    while not (got := condition()):
        if time.monotonic() > end:
            need(what is None, what)
            return got
        time.sleep(0.1)
    return got


def run(main):
    """main returns (the bug shows, what it saw)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shows, saw = main()
    except Exception as error:
        traceback.print_exc()
        print(f"the script could not do its work: {error!r}")
        sys.exit(2)
    print(("BUG: " if shows else "right: ") + saw)
    sys.exit(1 if shows else 0)


def b64(data):
    return base64.b64encode(data).decode()


def background(function, *args, **named):
    def work():
        thread.result = function(*args, **named)

    thread = threading.Thread(target=work, daemon=True)
    thread.result = None
    thread.start()
    return thread


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.seen.append((self.command, self.path, self.headers, self.body))
        self.server.handle(self)

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = serve

    def reply(self, status, body=b""):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Api(http.server.ThreadingHTTPServer):
    """handle(request) answers. seen has (method, target, headers, body) of each request."""

    def __init__(self, handle=lambda r: r.reply(200, b"done"), tls=None):
        super().__init__(("127.0.0.1", 0), Request)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.handle, self.seen = handle, []
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        background(self.serve_forever)

    def handle_error(self, *_):
        pass


class Cluster:
    """In the description, "$DIR" stands for the script's own directory, which has the file "credential"."""

    def __init__(self, services, program=None, machines=3, **description):
        self.program = program or NEW
        need(self.program, "set ROOTFENCE")
        self.dir, self.procs, self.turn = tempfile.mkdtemp(prefix="deployed-"), {}, 0
        self.runtime = tempfile.mkdtemp(prefix="deployed-", dir="/dev/shm")
        self.out = os.path.join(self.dir, "c")
        self.file = os.path.join(self.out, "cluster.json")
        self.description = {
            "version": 1,
            "dataDir": "data",
            "tls": True,
            "firstPort": claim_ports(),
            "machines": [{"host": f"127.0.0.{n + 1}", "cores": 2} for n in range(machines)],
            "services": services,
            **description,
        }
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("ROOTFENCE_")}
        self.env.update(XDG_CACHE_HOME=self.dir, RUNTIME_DIRECTORY=self.runtime, GOMAXPROCS="2")
        self.contexts, self.other_authorities = {}, ""

    def __enter__(self):
        try:
            self.credential = self.save("credential", f"Authorization: Bearer {SECRET}\n")
            path = self.save("description.json", json.dumps(self.description).replace("$DIR", self.dir))
            self.must_run("init", path, "--out", self.out)
            self.reload()
            for name in self.names:
                self.must_run("bootstrap", "--config", self.node[name]["config"])
            self.start(*self.names, *self.edges)
            self.must_be_ready(*self.names, *self.edges)
            self.healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.procs)
        shutil.rmtree(self.runtime, ignore_errors=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def save(self, name, text):
        path = os.path.join(self.dir, name)
        with open(path + ".new", "w") as f:
            f.write(text)
        os.chmod(path + ".new", 0o600)
        os.rename(path + ".new", path)
        return path

    def reload(self):
        with open(self.file) as f:
            self.info = json.load(f)
        node = {n["name"]: n for n in reversed(self.info["nodes"])}
        self.names = sorted(node)
        self.sinks = [n for n in self.names if node[n]["role"] == "sink"]
        self.authorities = [n for n in self.names if n not in self.sinks]
        self.edges = [e["name"] for e in self.info.get("edges", [])]
        self.node = {**getattr(self, "node", {}), **node, **{e["name"]: e for e in self.info.get("edges", [])}}

    def run(self, *args, timeout=60, program=None):
        """Returns (exit status, output). The status is -1 if the time ran out."""
        try:
            done = subprocess.run(
                [program or self.program, *args],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout,
                env={**self.env, "ROOTFENCE_CLUSTER": self.file},
            )
        except subprocess.TimeoutExpired as late:
            return -1, (late.stdout or b"").decode()
        return done.returncode, done.stdout.decode()

    def must_run(self, *args, **named):
        run = lambda: self.run(*args, **{"timeout": PATIENCE, **named})
        code, out = repeat_set_up(args, run, lambda ran: ran[0] and ran[1])
        need(code == 0, f"rootfence {' '.join(args[:3])} exited {code}: {out[-900:]}")
        return out

    def log(self, name):
        with open(os.path.join(self.dir, name + ".log"), errors="replace") as f:
            return f.read()

    def launch(self, name, argv, **env):
        with open(os.path.join(self.dir, name + ".log"), "a") as log:
            self.procs[name] = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**self.env, **env}
            )

    def start(self, *names, program=None, **env):
        for name in names:
            verb = "edge" if name in self.edges else "serve"
            self.launch(name, [program or self.program, verb, "--config", self.node[name]["config"]], **env)

    def up(self, name):
        return name in self.procs and self.procs[name].poll() is None

    def signal(self, number, *names):
        for name in names:
            self.procs[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.procs[name].wait()

    def stop(self, *names):
        self.signal(signal.SIGTERM, *names)
        return [self.procs[name].wait(PATIENCE) for name in names]

    def restart(self, *names, program=None, **env):
        """A rolling restart, as docs/operating.md describes it."""
        for name in names:
            if name not in self.edges:
                wait_for(
                    lambda: self.run("node", "safe-to-restart", name)[0] == 0,
                    PATIENCE,
                    f"{name} is never safe to restart",
                )
            self.stop(name)
            self.start(name, program=program, **env)
            self.must_be_ready(name)

    def fetch(self, url, path, body=None, headers=None, timeout=5):
        """Returns (status, headers, body). The status is 0 for no answer."""
        with open(os.path.join(self.out, "ca.pem")) as f:
            ca = f.read() + self.other_authorities
        if ca not in self.contexts:
            self.contexts[ca] = ssl.create_default_context(cadata=ca)
            self.contexts[ca].verify_flags &= ~ssl.VERIFY_X509_STRICT
        line = http.client.HTTPSConnection(
            urllib.parse.urlparse(url).netloc, timeout=timeout, context=self.contexts[ca]
        )
        try:
            line.request("GET" if body is None else "POST", path, body, headers or {})
            got = line.getresponse()
            return got.status, got.headers, got.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {}, repr(error).encode()
        finally:
            line.close()

    def ready(self, *names, seconds=30):
        def is_ready(name):
            return self.fetch(self.node[name]["url"], "/readyz", timeout=3)[0] == 200

        return all(wait_for(lambda: not self.up(n) or is_ready(n), seconds) and self.up(n) for n in names)

    def must_be_ready(self, *names, seconds=PATIENCE):
        for name in names:
            need(self.ready(name, seconds=seconds), f"{name} is not ready: {self.log(name)[-900:]}")

    def healthy(self, seconds=PATIENCE):
        if not wait_for(lambda: self.run("status")[0] == 0, seconds):
            raise Broken("the cluster is not healthy: " + self.run("status")[1][-1500:])

    def status(self):
        return json.JSONDecoder().raw_decode(self.run("status", "--json")[1])[0]

    def once(self, name, method, body, service=None, timeout=6):
        """Returns (reason, body). The reason is None on success."""
        headers = {"Content-Type": "application/json", **({"Rootfence-Service": service} if service else {})}
        if method not in TOKEN_CALLS:
            headers["Authorization"] = "Bearer " + self.info["operatorKey"]
        status, got, data = self.fetch(
            self.node[name]["url"], "/rootfence.v1." + method, json.dumps(body), headers, timeout
        )
        if status == 200:
            return None, json.loads(data)
        return got.get("Rootfence-Reason", f"HTTP {status}") if status else "NO_ANSWER", data[:400].decode(
            errors="replace"
        )

    def call(self, method, body, service=None, seconds=15, at=None):
        end = time.monotonic() + seconds
        while True:
            hosts = sorted(
                {n["name"] for n in self.info["nodes"] if service in (n.get("services") or [n.get("service")])}
            )
            names = at or [n for n in (hosts if service else self.authorities) if self.up(n)]
            self.turn += 1
            reply = self.once(names[self.turn % len(names)], method, body, service) if names else ("NO_ANSWER", "")
            if reply[0] not in RETRY or time.monotonic() > end:
                return reply
            time.sleep(0.05)

    def must(self, method, body, service=None):
        reason, reply = self.call(method, body, service, PATIENCE)
        need(reason is None, f"{method}: {reason} {reply}")
        return reply

    def root(self, root, services, **more):
        return self.must("Authority/CreateRoot", {"root": root, "services": services, **more})["token"]

    def spawn(self, token, services, *names):
        specs = [{"name": name, "kind": "job", "services": services} for name in names]
        return self.must("Authority/Spawn", {"token": token, "carriers": specs})["carriers"]

    def carrier(self, root, *services):
        return self.spawn(self.root(root, services), services, "worker")[0]["token"]

    def commit(self, service, token, key, payload=b"x", **named):
        return self.call("Sink/Commit", {"token": token, "key": key, "payload": b64(payload)}, service, **named)

    def admit(self, service, token, key, holder="h", **named):
        digest = b64(hashlib.sha256(key.encode()).digest())
        return self.call(
            "Sink/Admit", {"token": token, "key": key, "payloadDigest": digest, "holder": holder}, service, **named
        )

    def revoke(self, root, seconds=15):
        body = {"roots": [{"root": root, "epoch": 1}], "reason": "test", "waitMs": 2000}
        return self.call("Authority/Revoke", body, seconds=seconds)

    def proxy(self, name, service, token, key, path="/do", seconds=8, timeout=10):
        """A POST through the proxy of a node or an edge. Returns (status, reason, body, replayed)."""
        headers = {"Rootfence-Token": token, "Idempotency-Key": key}
        if name in self.edges:
            url, headers["Host"] = self.node[name]["url"], service
        else:
            url = next(n["proxyUrl"] for n in self.info["nodes"] if n["name"] == name and n.get("service") == service)
        end = time.monotonic() + seconds
        while True:
            status, got, body = self.fetch(url, path, b"x", headers, timeout)
            reason = got.get("Rootfence-Reason")
            if reason not in ("STALE_VIEW", "UNAVAILABLE", "OVERLOADED") or time.monotonic() > end:
                return status, reason, body.decode(errors="replace"), bool(got.get("Rootfence-Replayed"))
            time.sleep(0.2)
