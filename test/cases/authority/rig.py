"""A cluster of the unchanged program, and the calls that the scripts beside this file share."""

import base64
import collections
import contextlib
import hashlib
import http.server
import itertools
import json
import os
import socket
import subprocess
import sys
import threading
import time
import traceback

import fence

Ran = collections.namedtuple("Ran", "code out err")
CONTROL = "--control" in sys.argv


class Trouble(Exception):
    """The script itself could not do its work."""


def need(holds, what):
    if not holds:
        raise Trouble(what)


def main(scene):
    """scene returns (the bug showed, one line)."""
    try:
        shown, line = scene()
    except (Exception, SystemExit) as e:
        traceback.print_exc()
        print("could not do its work:", e)
        sys.exit(2)
    print(("WRONG: " if shown else "right: ") + line)
    sys.exit(1 if shown else 0)


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (got := condition()) and time.monotonic() < end:
        time.sleep(0.05)
    return got


class Cluster(fence.Cluster):
    def __init__(self, *args):
        super().__init__(*(args or ("--services", "tickets,crm")))

    def __exit__(self, *details):
        with contextlib.suppress(ProcessLookupError):
            super().__exit__(*details)

    def cli(self, *args, key=None, stdin="", timeout=100):
        env = {**os.environ, "ROOTFENCE_CLUSTER": self.file, "XDG_CACHE_HOME": os.path.join(self.dir, "cache")}
        env.update({"ROOTFENCE_KEY": key} if key else {})
        done = subprocess.run(
            [self.program, *args], env=env, cwd=self.dir, input=stdin, capture_output=True, text=True, timeout=timeout
        )
        return Ran(done.returncode, done.stdout, done.stderr)

    def ok(self, *args, **more):
        ran = self.cli(*args, **more)
        need(ran.code == 0, f"{args}: {ran}")
        return ran.out.strip()

    def key(self, name, roles):
        secret = self.ok("key", "create", name, "--role", roles)
        time.sleep(0.5)
        return secret

    def api(self, method, body, key=None, node=None, timeout=15):
        """One attempt. Returns (reason or None, the JSON answer)."""
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + (key or self.info["operatorKey"])}
        url = (node or self.of("authority")[0])["url"]
        status, got, data = fence.request(url, "/rootfence.v1." + method, json.dumps(body), headers, timeout)
        if status == 0:
            return "NO_ANSWER", {}
        return (None if status == 200 else got.get("Rootfence-Reason", f"HTTP {status}")), json.loads(data)

    def agent(self, root, services=("tickets",), labels=None, key=None, name="worker"):
        """A root with one carrier, which is returned."""
        why, grant = self.api(
            "Authority/CreateRoot", {"root": root, "services": list(services), "labels": labels or {}}, key
        )
        need(why is None, f"CreateRoot: {why} {grant}")
        return self.spawn(grant, list(services), name)[0]

    def acts(self, carrier):
        reply = self.commit(carrier, os.urandom(8).hex())
        need(reply.reason in (None, "REVOKED", "SUSPENDED"), f"Commit: {reply}")
        return reply.reason is None

    def open_permit(self, carrier, key, service="crm"):
        reply = self.admit(service, carrier, key, "holder-" + key)
        need(reply.reason is None, f"Admit: {reply}")
        return reply.body["permit"]

    def write(self, name, text):
        with open(os.path.join(self.dir, name), "w", newline="") as f:
            f.write(text)
        return name

    def audit(self, action):
        return [json.loads(line) for line in self.ok("audit", "--action", action, "--json").splitlines()]


class Server(http.server.ThreadingHTTPServer):
    """On loopback. handle(request, body) returns (status, bytes)."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, handle):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                status, body = handle(self, self.rfile.read(int(self.headers.get("Content-Length") or 0)))
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass  # A node that is killed hangs up.


class Provider:
    """An identity provider that signs with Ed25519 (RFC 8032), written out so as to need no package."""

    P, Q = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
    D = -121665 * pow(121666, -1, P) % P
    G = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P)

    def __init__(self):
        seed = hashlib.sha512(os.urandom(32)).digest()
        self.secret, self.prefix = int.from_bytes(seed[:32], "little") & (2**254 - 8) | 2**254, seed[32:]
        self.public = self.times(self.secret)
        keys = json.dumps({"keys": [{"kty": "OKP", "crv": "Ed25519", "x": self.b64(self.public)}]}).encode()
        self.url = Server(lambda *_: (200, keys)).url

    def times(self, n):
        def add(a, b):
            t = self.D * a[0] * b[0] * a[1] * b[1]
            return (a[0] * b[1] + a[1] * b[0]) * pow(1 + t, -1, self.P) % self.P, (a[1] * b[1] + a[0] * b[0]) * pow(
                1 - t, -1, self.P
            ) % self.P

        total, point = (0, 1), self.G
        while n:
            total, point, n = add(total, point) if n & 1 else total, add(point, point), n >> 1
        return (total[1] | (total[0] & 1) << 255).to_bytes(32, "little")

    @staticmethod
    def b64(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    def sign(self, claims, typ="secevent+jwt"):
        claims = {"iss": self.url, "aud": "fence", "jti": os.urandom(8).hex(), "iat": int(time.time()), **claims}
        text = (
            self.b64(json.dumps({"alg": "EdDSA", "typ": typ}).encode()) + "." + self.b64(json.dumps(claims).encode())
        ).encode()
        number = lambda data: int.from_bytes(hashlib.sha512(data).digest(), "little") % self.Q
        r = number(self.prefix + text)
        point = self.times(r)
        return (
            text.decode()
            + "."
            + self.b64(point + ((r + number(point + self.public + text) * self.secret) % self.Q).to_bytes(32, "little"))
        )

    def disabled(self, email, **claims):
        return self.sign(
            {
                "sub_id": {"format": "email", "email": email},
                "events": {"https://schemas.openid.net/secevent/risc/event-type/account-disabled": {}},
                **claims,
            }
        )

    def add_to(self, c, *flags):
        c.ok(
            "provider",
            "set",
            "corp",
            "--issuer",
            self.url,
            "--audience",
            "fence",
            "--keys-url",
            self.url + "/keys",
            *(flags or ("--email-label", "owner")),
        )
        time.sleep(1)

    @staticmethod
    def push(node, token, timeout=20):
        return fence.request(
            node["url"], "/providers/corp/events", token, {"Content-Type": "application/secevent+jwt"}, timeout
        )[0]


class Spread(Cluster):
    """From `init`, with so many authority nodes that one shard can lose its majority alone."""

    def __enter__(self):
        self.log = open(os.path.join(self.dir, "log"), "w")
        try:
            services = [{"name": "tickets", "handler": "tickets"}, {"name": "crm", "external": True}]
            self.write(
                "description.json",
                json.dumps(
                    {
                        "version": 1,
                        "dataDir": "data",
                        "machines": [{"host": "127.0.0.1", "cores": 3}],
                        "firstPort": free_range(60),
                        "authorityNodes": 6,
                        "shards": 3,
                        "leaseMs": 60000,
                        "services": services,
                    }
                ),
            )
            self.ok("init", "description.json", "--out", "c")
            with open(self.file) as f:
                self.info = json.load(f)
            self.nodes, self.named = self.info["nodes"], {}
            for node in self.nodes:
                if self.named.setdefault(node["name"], node) is node:
                    config = os.path.join(self.dir, "c", "nodes", node["name"], "node.json")
                    self.ok("bootstrap", "--config", config)
                    node["argv"] = [self.program, "serve", "--config", config]
                    self.start(node)
            self.ready(*self.named.values(), seconds=40)
        except BaseException:
            self.__exit__()
            raise
        return self


def free_range(count):
    for _ in range(200):
        first = 10000 + int.from_bytes(os.urandom(2), "big") % 10000
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first
    raise Trouble("no free ports")


def one_shard(c):
    """Returns the name of a shard, and two of its nodes without which every other group has a majority."""
    cluster = c.api("Cluster/GetMap", {})[1]["map"]
    names = {n["id"]: n["name"] for n in cluster["nodes"]}
    for shard in (g for g in cluster["groups"] if g["kind"] == "authority"):
        for pair in itertools.combinations(shard["members"], 2):
            if all(g is shard or not set(pair) <= set(g["members"]) for g in cluster["groups"]) and "1" not in pair:
                return shard["name"], [c.named[names[n]] for n in pair]
    raise Trouble("no shard can be silenced alone")


def roots_at(c, shard):
    return [r["root"] for r in c.api("Authority/ListRoots", {"shard": shard})[1]["roots"]]
