"""A cluster made by `rootfence init` on loopback addresses, and run as docs/deploy.md says."""

import base64
import collections
import contextlib
import http.client
import json
import os
import random
import select
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

Reply = collections.namedtuple("Reply", "reason body")  # reason is None on success
RETRY = {"STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN", "IN_PROGRESS", "NO_ANSWER", "PENDING"}


class Broken(Exception):
    """The script could not do its work."""


def b64(data):
    return base64.b64encode(data).decode()


def until(condition, seconds, pause=0.1):
    end = time.monotonic() + seconds
    while not (got := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return got


def main(scene):
    """Runs scene(control), which returns (bug shown, last line)."""
    try:
        shown, line = scene("--control" in sys.argv)
    except Broken as e:
        print("could not run:", e)
        sys.exit(2)
    print(line)
    sys.exit(1 if shown else 0)


class Site:
    def __init__(self, services, program=None, machines=3, **more):
        self.program = program or os.environ["ROOTFENCE"]
        self.tool = self.program
        self.dir = tempfile.mkdtemp(prefix="site-")
        self.net = f"127.{random.randrange(16, 250)}.{random.randrange(1, 250)}."
        self.out = os.path.join(self.dir, "cluster")
        self.file = os.path.join(self.out, "cluster.json")
        self.description = {
            "version": 1,
            "dataDir": os.path.join(self.dir, "data"),
            "tls": True,
            "firstPort": 17400,
            "machines": [{"host": self.host(i)} for i in range(machines)],
            "services": services,
            **more,
        }
        self.running, self.local, self.verbose = {}, threading.local(), True
        self.began = time.monotonic()

    def host(self, i):
        return self.net + str(i + 1)

    def say(self, *words):
        if self.verbose:
            print(f"[{time.monotonic() - self.began:6.1f}]", *words, flush=True)

    def __enter__(self):
        try:
            path = os.path.join(self.dir, "description.json")
            with open(path, "w") as f:
                json.dump(self.description, f)
            self.must("init", path, "--out", self.out)
            self.reload()
            for name in self.names():
                self.install(name, bootstrap=True)
            for name in self.names():
                self.start(name)
            self.healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for p in self.running.values():
            p.kill()
        for p in self.running.values():
            p.wait()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    # The operator's machine

    def reload(self):
        with open(self.file) as f:
            self.info = json.load(f)
        context = ssl.create_default_context(cafile=os.path.join(self.out, "ca.pem"))
        context.verify_flags &= ~getattr(ssl, "VERIFY_X509_STRICT", 0)
        self.tls = context

    def names(self):
        return list(dict.fromkeys(n["name"] for n in self.info["nodes"]))

    def spawn_cli(self, *args, tool=None, env=None):
        env = {**os.environ, "ROOTFENCE_CLUSTER": self.file, **(env or {})}
        return subprocess.Popen(
            [tool or self.tool, *map(str, args)],
            env=env,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def cli(self, *args, seconds=60, **more):
        """Returns (exit status, output). The status is None if the command had to be interrupted."""
        p = self.spawn_cli(*args, **more)
        try:
            text = p.communicate(timeout=seconds)[0]
            return p.returncode, text
        except subprocess.TimeoutExpired:
            p.kill()
            return None, p.communicate()[0]

    def show(self, *args, **more):
        code, text = self.cli(*args, **more)
        self.say("$ rootfence", *args, "->", code, "\n    " + text.strip()[-1500:].replace("\n", "\n    "))
        return code, text

    def must(self, *args, **more):
        code, text = self.cli(*args, **more)
        if code != 0:
            raise Broken(f"rootfence {' '.join(map(str, args))} exited {code}: {text.strip()[-800:]}")
        if os.path.exists(self.file):
            self.reload()
        return text

    def problems(self, **more):
        code, text = self.cli("status", "--json", **more)
        return json.loads(text).get("problems", []) if code in (0, 3) else [text.strip()]

    def healthy(self, seconds=40):
        if not until(lambda: not self.problems(), seconds, 0.2):
            raise Broken(f"the cluster is not healthy: {self.problems()[:8]}")

    # The nodes' machines

    def config(self, name):
        return os.path.join(self.dir, "etc", name, "node.json")

    def install(self, name, files=None, bootstrap=False):
        source, target = os.path.join(self.out, "nodes", name), os.path.dirname(self.config(name))
        os.makedirs(target, exist_ok=True)
        for file in files or os.listdir(source):
            shutil.copy2(os.path.join(source, file), target)
        if bootstrap:
            self.must("bootstrap", "--config", self.config(name), tool=self.program)

    def log(self, name):
        return os.path.join(self.dir, name + ".log")

    def start(self, name, program=None):
        with open(self.log(name), "a") as log:
            self.running[name] = subprocess.Popen(
                [program or self.program, "serve", "--config", self.config(name)],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
            )

    def stop(self, name, how=signal.SIGTERM):
        p = self.running[name]
        p.send_signal(how)
        code = p.wait(100)
        del self.running[name]
        return code

    def kill(self, name):
        return self.stop(name, signal.SIGKILL)

    def wipe(self, name):
        shutil.rmtree(os.path.join(self.dir, "data", name))

    def await_safe(self, name, seconds=40):
        if not until(lambda: self.cli("node", "safe-to-restart", name)[0] == 0, seconds):
            raise Broken(self.cli("node", "safe-to-restart", name)[1])

    def restart(self, name, program=None, how=signal.SIGTERM):
        self.await_safe(name)
        code = self.stop(name, how)
        if how == signal.SIGTERM and code != 0:
            self.say(f"!! {name} exited {code} on SIGTERM")
        self.start(name, program)

    def rotate(self, kind, step):
        until(lambda: "in a minute" not in self.cli("rotate", kind, step)[1], 70, 1)
        self.must("rotate", kind, step)
        for name in self.names():
            self.install(name, ["keys.json"])
        for name in self.names():
            self.restart(name)
        self.healthy()

    # Clients

    def urls(self, service, field="url"):
        if service == "authority":
            return [n[field] for n in self.info["nodes"] if n["role"] == "authority"]
        return [n[field] for n in self.info["nodes"] if n.get("service") == service or service in n.get("services", [])]

    def http(self, url, path, body=None, headers=None, timeout=8):
        """Returns (status, headers, bytes). The status 0 means no answer."""
        pool, target = self.local.__dict__, urllib.parse.urlparse(url)
        conn = pool.pop(url, None) or (
            http.client.HTTPSConnection(target.netloc, context=self.tls)
            if target.scheme == "https"
            else http.client.HTTPConnection(target.netloc)
        )
        try:
            conn.timeout = timeout
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request("GET" if body is None else "POST", path, body, headers or {})
            got = conn.getresponse()
            answer = got.status, got.headers, got.read()
            if got.will_close:
                conn.close()
            else:
                pool[url] = conn
            return answer
        except (OSError, http.client.HTTPException) as e:
            conn.close()
            return 0, {}, repr(e).encode()

    def once(self, url, method, body, key=None, timeout=8, service=None):
        headers = {"Content-Type": "application/json"}
        if service and service != "authority":
            headers["Rootfence-Service"] = service
        if method not in ("Authority/Spawn", "Sink/Commit"):
            headers["Authorization"] = "Bearer " + (key or self.info["operatorKey"])
        status, got, data = self.http(url, "/rootfence.v1." + method, json.dumps(body), headers, timeout)
        if status == 200:
            return Reply(None, json.loads(data))
        return Reply(got.get("Rootfence-Reason", f"HTTP {status}") if status else "NO_ANSWER", data[:400])

    def call(self, service, method, body, seconds=20, **more):
        end = time.monotonic() + seconds
        while True:
            reply = self.once(random.choice(self.urls(service)), method, body, service=service, **more)
            if reply.reason not in RETRY or time.monotonic() > end:
                return reply
            time.sleep(0.02)

    def ok(self, service, method, body, **more):
        reply = self.call(service, method, body, **more)
        if reply.reason:
            raise Broken(f"{method}: {reply.reason} {reply.body}")
        return reply.body

    def carrier(self, root, services):
        made = self.ok("authority", "Authority/CreateRoot", {"root": root, "services": services})
        spec = {"name": "worker", "kind": "job", "services": services}
        return self.ok("authority", "Authority/Spawn", {"token": made["token"], "carriers": [spec]})["carriers"][0]


class Switch:
    """An HTTP CONNECT proxy for the description's peerProxy. `cut` has names of nodes, and pairs of them."""

    def __init__(self):
        self.cut, self.server = set(), socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.relay, args=(self.server.accept()[0],), daemon=True).start()

    def relay(self, near):
        with near, contextlib.suppress(OSError, IndexError, ValueError):
            head = b""
            while b"\r\n\r\n" not in head and (more := near.recv(4096)):
                head += more
            words = head.decode().split()
            a, b = (words[[w.lower() for w in words].index(name) + 1] for name in ("rootfence-from:", "rootfence-to:"))
            host, port = words[1].rsplit(":", 1)
            if self.cut & {a, b, (a, b), (b, a)}:
                return
            with socket.create_connection((host, int(port))) as far:
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while not self.cut & {a, b, (a, b), (b, a)}:
                    for ready in select.select([near, far], [], [], 0.1)[0]:
                        if not (data := ready.recv(65536)):
                            return
                        (far if ready is near else near).sendall(data)
