# mark: fixed
"""The link from one authority node to a shard's leader stalls. That node takes a Rebind to a full root, tries again
through the third node, and answers TOO_LARGE, which says that nothing moved. The root then gets room, the link comes
back, and the first attempt rebinds the carrier. So it outlives its root's revoke. --create shows the same for a
CreateRoot that a block refuses. With --control the link does not stall."""

import socket

from rig import *

stalled = set()


def pump(source, target, link):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            while link in stalled:
                time.sleep(0.01)
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def tunnel(near):
    with contextlib.suppress(OSError, ValueError), near:
        head = b""
        while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
            head += byte
        first, *lines = head.decode().strip().split("\r\n")
        fields = dict(line.split(": ", 1) for line in lines)
        link = frozenset((fields.get("Rootfence-From"), fields.get("Rootfence-To")))
        _, port = first.rsplit(" ", 1)[0].rsplit(":", 1)
        with socket.create_connection(("127.0.0.1", int(port))) as far:
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=pump, args=(far, near, link), daemon=True).start()
            pump(near, far, link)


def serve(listener):
    while True:
        threading.Thread(target=tunnel, args=(listener.accept()[0],), daemon=True).start()


def main(folder):
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
    proxy = f"127.0.0.1:{listener.getsockname()[1]}"
    c = Planned(folder + "/c", services, shards=1, manifestLimit=2, peerProxy=proxy)
    carrier = c.spawn(c.root("old", ["tickets"]), ["tickets"])
    jobs = [c.spawn(c.root("full", ["tickets"]), ["tickets"], name) for name in "ab"]
    c.attempt("Revoke", labels={"user": "ada"}, block=True, requestId="block", reason="has left")
    time.sleep(2)
    leader = next(g for g in json.loads(c.cli("status", "--json")[1])["groups"] if g["name"] == "authority.0")["leader"]
    everyone = c.nodes
    asked = next(n for n in everyone if n["role"] == "authority" and n["name"] != leader)
    create = "--create" in sys.argv
    c.nodes = [asked]
    c.ask("GetRoot", root="old")
    if not CONTROL:
        stalled.add(frozenset((asked["name"], leader)))
    began = time.time()
    if create:
        request = {"root": "ada", "services": ["tickets"], "labels": {"user": "ada"}}
        answer = c.once("authority", "Authority/CreateRoot", request, timeout=20)
    else:
        request = {"carriers": [carrier["id"]], "toRoot": "full", "toEpoch": 1}
        answer = c.once("authority", "Authority/Rebind", request, timeout=20)
    print(f"after {time.time() - began:.1f} s: {answer}")
    c.nodes = [n for n in everyone if n["name"] == leader]
    c.ask("Unblock", labels={"user": "ada"})
    c.ask("FinishCarrier", token=jobs[0]["token"])
    wait_for(lambda: len(c.ask("ListCarriers", root="full")["carriers"]) < 2, 20, "no seal made room")
    print(f"the link is back after {time.time() - began:.1f} s")
    stalled.clear()
    time.sleep(3)
    c.nodes = everyone
    if create:
        exists = not c.attempt("GetRoot", root="ada")[0]
        return answer[0] == "FORBIDDEN" and exists, f"CreateRoot got {answer[0]}, and the root exists: {exists}"
    revoke = c.revoke("old")[0] or "acknowledged"
    effect = c.pay(carrier, "after", service="tickets")[0] or "committed"
    return answer[0] == "TOO_LARGE" and effect == "committed", (
        f"the only Rebind got {answer[0]}; the root's revoke is {revoke}; the carrier's next effect: {effect}"
    )


run(main)
