"""One link between two of three machines breaks. Every group keeps a connected majority, and the third machine reaches both.

Machine N is authority-N and sink-N. All calls go to machine 2. Live roots must be served, and revokes acknowledged,
within 30 s. With --control machine 0 is cut off from both others, which is the greater fault.
"""

import concurrent.futures
import json
import socket
import socketserver
import subprocess
import sys
import threading
import time

import fence

broken = set()


class Tunnel(socketserver.BaseRequestHandler):
    """A peer proxy that holds all bytes of a broken link."""

    def handle(self):
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            byte = self.request.recv(1)
            if not byte:
                return
            head += byte
        lines = head.decode().split("\r\n")
        headers = {k.lower(): v for k, _, v in (line.partition(": ") for line in lines[1:])}
        link = frozenset(headers[h][-1] for h in ("rootfence-from", "rootfence-to"))

        def pump(source, target):
            try:
                while data := source.recv(65536):
                    while link in broken:
                        time.sleep(0.05)
                    target.sendall(data)
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        try:
            far = socket.create_connection(("127.0.0.1", int(lines[0].split()[1].rpartition(":")[2])))
        except OSError:
            return
        with far:
            for s in (far, self.request):
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=pump, args=(far, self.request), daemon=True).start()
            pump(self.request, far)


def main():
    socketserver.ThreadingTCPServer.daemon_threads, socketserver.ThreadingTCPServer.request_queue_size = True, 256
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    with fence.Cluster("--services", "tickets") as c:
        c.kill(*c.nodes)
        for n in c.nodes:
            with open(n["config"]) as f:
                config = json.load(f)
            with open(n["config"], "w") as f:
                json.dump(dict(config, peerProxy=f"127.0.0.1:{proxy.server_address[1]}"), f)
        c.start(*c.nodes)
        c.ready(*c.nodes, seconds=30)
        roots = [f"run-{i}" for i in range(60)]
        agents = {r: c.spawn(c.root(r, ["tickets"]), ["tickets"], "agent")[0] for r in roots}
        for r in roots:
            fence.check(c.commit(agents[r], "before").reason is None, "no effect before the fault")
        time.sleep(4)  # Each group's first member takes its leadership.
        authority, sink = (next(n for n in c.nodes if n["name"] == name) for name in ("authority-2", "sink-2"))

        broken.update([frozenset("01")] + [frozenset("02")] * ("--control" in sys.argv))
        time.sleep(5)

        def until_it_works(node, method, body):
            end = time.monotonic() + 30
            while (why := c.once(node, method, body).reason) and time.monotonic() < end:
                time.sleep(0.5)
            return why

        with concurrent.futures.ThreadPoolExecutor(len(roots)) as pool:
            effects = [
                pool.submit(until_it_works, sink, "Sink/Commit", c.effect(agents[r], "during")) for r in roots[:30]
            ]
            revokes = [
                pool.submit(
                    until_it_works,
                    authority,
                    "Authority/Revoke",
                    {"roots": [{"root": r, "epoch": 1}], "reason": "leaked", "waitMs": 1000},
                )
                for r in roots[30:]
            ]
            effects, revokes = ([f.result() for f in fs if f.result()] for fs in (effects, revokes))
        status = subprocess.run([c.program, "status", "--cluster", c.file], capture_output=True, text=True)
        print(f"status exits {status.returncode}:", status.stdout[status.stdout.rfind("Cluster ") :][:700])
        broken.clear()
        return not effects + revokes, (
            f"35 s into the fault, {len(effects)} of 30 live roots had no effect {sorted(set(effects))}, "
            f"and {len(revokes)} of 30 revokes were not acknowledged {sorted(set(revokes))}"
        )


try:
    right, saw = main()
except (Exception, SystemExit) as e:
    print("the script could not do its work:", repr(e))
    sys.exit(2)
print(saw)
sys.exit(0 if right else 1)
