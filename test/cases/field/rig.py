"""A throwaway cluster and a mock API, for the scripts beside this file."""

import contextlib
import http.client
import http.server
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
import urllib.parse

CONTROL = "--control" in sys.argv


class Trouble(Exception):
    """The script could not do its work."""


def need(holds, what):
    if not holds:
        raise Trouble(what)


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if condition():
            return True
        time.sleep(0.05)
    return False


def main(case):
    """case returns (the bug showed, what it saw)."""
    try:
        showed, saw = case()
    except Exception as error:
        traceback.print_exc()
        print("could not do its work:", error)
        sys.exit(2)
    print(saw)
    sys.exit(1 if showed else 0)


def send(url, method, path, body=None, headers=None, timeout=10):
    """Returns (status, headers, body). Status 0 means no answer."""
    conn = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=timeout)
    try:
        conn.request(method, path, body, headers or {})
        got = conn.getresponse()
        return got.status, got.headers, got.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, {}, repr(error).encode()
    finally:
        conn.close()


def serve(answer):
    """Starts an API. answer(handler) returns (status, headers, body), or None if it has answered by itself."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_any(self):
            given = answer(self)
            if given:
                status, headers, body = given
                self.send_response(status)
                for name, value in {**headers, "Content-Length": str(len(body))}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_DELETE = do_PATCH = handle_any

        def body(self):
            return self.rfile.read(int(self.headers.get("Content-Length") or 0))

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads = True
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def typescript(folder):
    """Builds the checkout's TypeScript client in a copy, and returns its entry point."""
    copy = os.path.join(folder, "typescript")
    shutil.copytree("sdk/typescript", copy, ignore=shutil.ignore_patterns("node_modules", "dist"))
    done = subprocess.run(
        "npm ci --ignore-scripts --no-audit --no-fund && npx tsc", shell=True, cwd=copy, capture_output=True, text=True
    )
    need(done.returncode == 0, "the TypeScript client was not built: " + done.stdout + done.stderr)
    return os.path.join(copy, "dist", "src", "index.js")


class Cluster:
    def __init__(self, *args):
        self.program, self.args, self.children = os.environ["ROOTFENCE"], list(args), []
        self.dir = tempfile.mkdtemp(prefix="case-")
        self.file = os.path.join(self.dir, "fence", "cluster.json")
        self.env = {**os.environ, "ROOTFENCE_CLUSTER": self.file, "XDG_CACHE_HOME": os.path.join(self.dir, "cache")}
        for name in ("ROOTFENCE_KEY", "ROOTFENCE_TOKEN"):
            self.env.pop(name, None)

    def __enter__(self):
        self.log = open(os.path.join(self.dir, "log"), "w")
        self.dev = self.launch([self.program, "dev", "--dir", os.path.dirname(self.file)] + self.args)
        if not wait_for(lambda: os.path.exists(self.file), 40):
            self.__exit__()
            raise Trouble("dev wrote no cluster.json")
        with open(self.file) as f:
            self.info = json.load(f)
        self.key, self.nodes = self.info["operatorKey"], self.info["nodes"]
        self.url = self.nodes[0]["url"]
        self.proxies = [n["proxyUrl"] for n in self.nodes if n.get("proxyUrl")]
        return self

    def __exit__(self, *_):
        for child in self.children:
            with contextlib.suppress(ProcessLookupError):
                child.terminate()
        for child in self.children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(8)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        shutil.rmtree(self.dir, ignore_errors=True)

    def launch(self, argv, **options):
        options = {"stdout": self.log, "stderr": self.log, "env": self.env, **options}
        self.children.append(subprocess.Popen(argv, start_new_session=True, **options))
        return self.children[-1]

    def restart(self, name, **options):
        """Stops a node cleanly, and starts it again. Returns the process, and whether it became ready."""
        node = next(n for n in self.nodes if n["name"] == name)
        os.kill(node["pid"], signal.SIGTERM)
        need(wait_for(lambda: not os.path.exists(f"/proc/{node['pid']}"), 20), name + " did not stop")
        process = self.launch(node["argv"], **options)
        return process, wait_for(lambda: send(node["url"], "GET", "/readyz", timeout=2)[0] == 200, 20)

    def run(self, *args, key=None, timeout=90):
        env = {**self.env, "ROOTFENCE_KEY": key} if key else self.env
        return subprocess.run([self.program, *args], env=env, capture_output=True, text=True, timeout=timeout)

    def must(self, *args, **options):
        done = self.run(*args, **options)
        need(done.returncode == 0, f"rootfence {' '.join(args[:2])}: {done.stderr.strip()}")
        return done.stdout.strip()

    def carrier(self, root, services, *flags):
        token = self.must("root", "create", root, "--service", services, *flags)
        return self.must("spawn", "agent", "--service", services, "--token", token)

    def call(self, method, body, key=None, url=None, timeout=10):
        """Returns (the reason or None, the reply)."""
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + (key or self.key)}
        status, got, data = send(url or self.url, "POST", "/rootfence.v1." + method, json.dumps(body), headers, timeout)
        if status == 200:
            return None, json.loads(data)
        return got.get("Rootfence-Reason") or "NO_ANSWER", data[:300]
