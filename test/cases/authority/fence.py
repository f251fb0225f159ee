"""An outside client of the public API. It shares no code with the product."""

import base64
import collections
import contextlib
import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import uuid

RETRYABLE = {"STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN", "IN_PROGRESS", "NO_ANSWER"}
Reply = collections.namedtuple("Reply", "reason body")  # reason is None on success


def check(holds, what):
    if not holds:
        print(what)
        sys.exit(1)


def build(*tags):
    if "ROOTFENCE" in os.environ:
        return os.environ["ROOTFENCE"]
    check(os.path.isdir("cmd/rootfence"), "no cmd/rootfence yet")
    out = os.path.join(tempfile.gettempdir(), "-".join(("bars-rootfence",) + tags))
    done = subprocess.run(
        ["go", "build", "-tags", ",".join(tags), "-o", out, "./cmd/rootfence"], capture_output=True, text=True
    )
    check(done.returncode == 0, "build failed: " + done.stderr.replace("\n", " "))
    return out


def request(url, path, body=None, headers=None, timeout=5):
    """Returns (status, headers, bytes); status 0 means no answer."""
    conn = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=timeout)
    try:
        conn.request("GET" if body is None else "POST", path, body, headers or {})
        got = conn.getresponse()
        return got.status, got.headers, got.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        conn.close()


def wait_for(condition, seconds, what):
    end = time.monotonic() + seconds
    while not condition():
        check(time.monotonic() < end, what)
        time.sleep(0.05)


def b64(data):
    return base64.b64encode(data).decode()


def predicate(envelope):
    payload = json.loads(envelope)["payload"]
    return json.loads(base64.urlsafe_b64decode(payload.replace("+", "-").replace("/", "_") + "=="))["predicate"]


def entries(certificate):
    """Carrier id -> (bucket, accepted count)."""
    placed = {c["id"]: (c["bucket"], int(c.get("accepted", 0))) for c in certificate["carriers"]}
    check(len(placed) == len(certificate["carriers"]), "a carrier is placed twice")
    return placed


class Cluster:
    def __init__(self, *args):
        self.program, self.args = build(), list(args)
        self.dir = tempfile.mkdtemp(prefix="bars-")
        self.file = os.path.join(self.dir, "c", "cluster.json")
        self.nodes, self.children, self.paused, self.turn = [], [], set(), 0

    def __enter__(self):
        self.log = open(os.path.join(self.dir, "log"), "w")
        self.dev = self.launch([self.program, "dev", "--dir", os.path.dirname(self.file)] + self.args)
        try:
            wait_for(lambda: os.path.exists(self.file), 25, "dev wrote no cluster.json in 25 s")
        except SystemExit:
            self.__exit__()
            raise
        time.sleep(0.1)
        with open(self.file) as f:
            self.info = json.load(f)
        self.nodes = self.info["nodes"]
        return self

    def __exit__(self, *_):
        self.resume(*[n for n in self.nodes if n["name"] in self.paused])
        for child in self.children:
            child.terminate()
        for child in self.children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(5)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        shutil.rmtree(self.dir, ignore_errors=True)

    # Faults

    def launch(self, argv):
        self.children.append(subprocess.Popen(argv, stdout=self.log, stderr=self.log, start_new_session=True))
        return self.children[-1]

    def of(self, service):
        return [n for n in self.nodes if (n.get("service") or n["role"]) == service]

    def pause(self, *nodes):
        for n in nodes:
            os.kill(n["pid"], signal.SIGSTOP)
            self.paused.add(n["name"])

    def resume(self, *nodes):
        for n in nodes:
            os.kill(n["pid"], signal.SIGCONT)
            self.paused.discard(n["name"])

    def kill(self, *nodes):
        for n in nodes:
            os.kill(n["pid"], signal.SIGKILL)
            self.paused.discard(n["name"])
        time.sleep(0.2)

    def start(self, *nodes):
        for n in nodes:
            n["pid"] = self.launch(n["argv"]).pid

    def ready(self, *nodes, seconds=15):
        for n in nodes:
            wait_for(
                lambda: request(n["url"], "/readyz", timeout=1)[0] == 200,
                seconds,
                f"{n['name']} not ready in {seconds} s",
            )

    # Calls

    def once(self, node, method, body, timeout=5):
        headers = {"Content-Type": "application/json"}
        if method not in ("Authority/Spawn", "Sink/Commit"):
            headers["Authorization"] = "Bearer " + self.info["operatorKey"]
        status, got, data = request(node["url"], "/rootfence.v1." + method, json.dumps(body), headers, timeout)
        if status == 200:
            return Reply(None, json.loads(data))
        return Reply(got.get("Rootfence-Reason", f"HTTP {status}") if status else "NO_ANSWER", data[:160])

    def call(self, service, method, body, seconds=12, timeout=5):
        """Retries over the service's unpaused nodes until the answer is not a retryable one."""
        end = time.monotonic() + seconds
        while True:
            nodes = [n for n in self.of(service) if n["name"] not in self.paused]
            self.turn += 1
            reply = self.once(nodes[self.turn % len(nodes)], method, body, timeout)
            if reply.reason not in RETRYABLE or time.monotonic() > end:
                return reply
            time.sleep(0.05)

    def must(self, service, method, body):
        reply = self.call(service, method, body)
        check(reply.reason is None, f"{method}: {reply.reason} {reply.body}")
        return reply.body

    def root(self, name, services, labels=None):
        return self.must(
            "authority", "Authority/CreateRoot", {"root": name, "services": services, "labels": labels or {}}
        )

    def try_spawn(self, parent, services, *names):
        specs = [{"name": n, "kind": "job", "services": services} for n in names]
        return self.call("authority", "Authority/Spawn", {"token": parent["token"], "carriers": specs})

    def spawn(self, parent, services, *names):
        reply = self.try_spawn(parent, services, *names)
        check(reply.reason is None, f"Spawn: {reply.reason} {reply.body}")
        return reply.body["carriers"]

    def effect(self, carrier, key, payload=b"x"):
        return {"token": carrier["token"], "key": key, "payload": b64(payload)}

    def commit(self, carrier, key, payload=b"x"):
        return self.call("tickets", "Sink/Commit", self.effect(carrier, key, payload))

    def admit(self, service, carrier, key, holder, seconds=12):
        digest = b64(hashlib.sha256(key.encode()).digest())
        return self.call(
            service,
            "Sink/Admit",
            {"token": carrier["token"], "key": key, "payloadDigest": digest, "holder": holder},
            seconds,
        )

    def revoke(self, root, epoch=1, wait_ms=8000):
        body = {
            "roots": [{"root": root, "epoch": epoch}],
            "requestId": str(uuid.uuid4()),
            "reason": "bar",
            "waitMs": wait_ms,
        }
        return self.call("authority", "Authority/Revoke", body, timeout=wait_ms / 1000 + 3)

    def envelope(self, root, epoch=1):
        return self.must("authority", "Authority/GetCertificate", {"root": root, "epoch": epoch})["envelope"]

    def certificate(self, root, epoch=1):
        return predicate(self.envelope(root, epoch))

    def ledger(self, root, epoch=1):
        rows, page = [], ""
        while True:
            got = self.must("authority", "Authority/ListAcceptances", {"root": root, "epoch": epoch, "pageToken": page})
            rows += got.get("acceptances", [])
            page = got.get("nextPageToken")
            if not page:
                return rows

    def verify(self, envelope):
        path = os.path.join(self.dir, "certificate.json")
        with open(path, "w") as f:
            f.write(envelope)
        return subprocess.run(
            [self.program, "verify", path, "--trust", self.info["trustFile"]], capture_output=True
        ).returncode
