# mark: by-hand
"""One agent's waiting calls do not keep revokes with a valid key from passing an edge.

The agent has only its root's token, and leaves 14,000 calls of Finish waiting. --control leaves 100.
"""

import contextlib
import socket
import threading
import time
import urllib.parse

from issuers import field, frame, grpc_call
from rig import CONTROL, Cluster, main, need


def hold(url, message, calls):
    where = urllib.parse.urlparse(url)
    connection = socket.create_connection((where.hostname, where.port))
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(4, 1, 0))
    connection.sendall(b"".join(grpc_call(2 * i + 1, "Authority/Finish", message, None) for i in range(calls)))
    threading.Thread(target=drain, args=(connection,), daemon=True).start()


def drain(connection):
    with contextlib.suppress(OSError):
        connection.makefile("rb").read()


def scene():
    with Cluster("--services", "tickets,crm", "--shards", "1") as c:

        def revoke(root, url):
            began = time.monotonic()
            why, answer = c.api("Authority/Revoke", {"roots": [{"root": root, "epoch": 1}]}, node={"url": url})
            print(root, why, f"{time.monotonic() - began:.2f} s", answer.get("message", ""))
            return why, time.monotonic() - began

        edge, grant = c.info["edges"][0]["url"], c.root("noisy", ["crm"])
        c.open_permit(c.spawn(grant, ["crm"], "worker")[0], "order-1")
        agents = [c.agent(f"by-edge-{i}") for i in range(6)]
        for i in range(6):
            c.agent(f"by-node-{i}")
        message = field(1, grant["token"].encode()) + b"\x10\xe0\xa7\x12"  # waitMs is 300,000.
        for _ in range(1 if CONTROL else 140):
            hold(edge, message, 100)
            time.sleep(0.02)
        through, direct, acting = [], [], 0
        for i in range(6):
            through.append(revoke(f"by-edge-{i}", edge))
            acting += c.acts(agents[i])
            direct.append(revoke(f"by-node-{i}", c.of("authority")[i % 3]["operatorUrl"]))
        need(all(why is None and seconds < 3 for why, seconds in direct), "the nodes themselves are slow")
    bad = [f"{why or 'success'} after {seconds:.0f} s" for why, seconds in through if why or seconds > 5]
    slowest = max(seconds for _, seconds in direct)
    return bool(bad), (
        f"{len(bad)} of 6 revokes through the edge failed or took over 5 s {bad}, and {acting} of their roots acted "
        f"afterwards; the operator port took at most {slowest:.2f} s"
    )


main(scene)
