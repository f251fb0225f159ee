# mark: by-hand
"""The round trip between an edge and the nodes grows to 340 ms, with no limit on its rate. 400 agents of as many roots
each commit one effect of 16 KiB after another. --control has that round trip from before the edge connects."""

import base64
import collections
import concurrent.futures
import contextlib
import queue
import socket
import threading
import time

import rig

AGENTS, SECONDS, ONE_WAY = 400, 8, 0.17


class Delayed(rig.Network):
    delay = ONE_WAY if rig.CONTROL else 0

    def copy(self, source, target):
        line = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := (item := line.get())[1]:
                    time.sleep(max(item[0] - time.monotonic(), 0))
                    target.sendall(data)
                target.shutdown(socket.SHUT_RDWR)

        delivering = threading.Thread(target=deliver, daemon=True)
        delivering.start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                line.put((time.monotonic() + self.delay, data))
        line.put((0, b""))
        delivering.join()


def case():
    with rig.Cluster("--edges", "1", "--services", "tickets") as cluster:
        network, url = Delayed(cluster, cluster.edges), cluster.edges[0]["url"]
        payload = base64.b64encode(b"x" * 16384).decode()

        def work(number, end):
            ends = []
            while time.monotonic() < end:
                effect = {"token": tokens[number], "key": f"k-{end}-{len(ends)}", "payload": payload}
                ends.append(cluster.once(url, "Sink/Commit", effect, key="", Rootfence_Service="tickets")[0] or "OK")
            return ends

        def load(seconds):
            end = time.monotonic() + seconds
            return collections.Counter(e for ends in pool.map(work, range(AGENTS), [end] * AGENTS) for e in ends)

        with concurrent.futures.ThreadPoolExecutor(AGENTS) as pool:
            tokens = list(pool.map(lambda n: cluster.carrier(f"run-{n}", ["tickets"])["token"], range(AGENTS)))
            if not load(2)["OK"]:
                raise rig.CannotTell("no effect was confirmed")
            network.delay = ONE_WAY
            load(2)
            got = load(SECONDS)
        if got.total() < 5 * AGENTS:
            raise rig.CannotTell(f"the machine is too busy to offer the load: {dict(got)}")
        return got["OVERLOADED"] > got["OK"] / 20, f"in {SECONDS} s the calls ended as {dict(got)}"


rig.main(case)
