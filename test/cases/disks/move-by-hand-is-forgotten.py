# mark: fixed
"""A replica is moved by hand from sink-0 to sink-3, which is no standby. sink-0 dies after it has answered the command's
survey, which two silent nodes stretch to a second. Later all lose power, sink-1 and sink-2 come back empty, and sink-0 returns.
They must wait for sink-3, which has everything.

--control kills sink-0 just after it has the new map."""

import signal

from links import spawn

from disks import *

with Cluster(machines=ZONES) as c:
    c.must_run("node", "repair", "off")
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "before")
    c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4", "--zone", "zone-1")
    c.must_run(
        "node", "add", "sink-4", "--like", "sink-0", "--host", "127.0.0.5", "--zone", "zone-2"
    )  # It never starts.
    c.reload()
    time.sleep(3)
    asked = c.group("control")["leader"]
    slow = next(n for n in c.authorities if n not in (asked, c.group("authority.0")["leader"]))
    c.start("sink-3")
    c.ready("sink-3") or give_up("sink-3 did not start")
    body = {"group": "tickets.0", "from": "sink-0", "to": "sink-3"}
    move = spawn(
        lambda: print(
            "the move:", c.once(c.node[asked]["operatorUrl"], "Cluster/MoveReplica", body, 15)[0] or "accepted"
        )
    )
    time.sleep(0.8)
    c.signal(signal.SIGSTOP, slow)
    if CONTROL:
        seen = lambda: c.once(c.node["sink-0"]["url"], "Cluster/GetMap", {})[1]["map"]["groups"][-1]["members"]
        until(lambda first=seen(): seen() != first, "sink-0 did not get the map")
    else:
        time.sleep(0.9)
    c.kill("sink-0")
    move.join()
    c.signal(signal.SIGCONT, slow)
    if "sink-3" not in c.group()["members"]:
        finish([], "the move was not made without sink-0")
    until(lambda: not c.group()["moving"], "the move did not end")
    receipts = [c.receipt(token, f"key-{i}") for i in range(10)]

    c.kill(*c.procs)
    c.reboot(*c.names)
    c.empty("sink-1", "sink-2")
    c.start("sink-0", "sink-1", "sink-2")
    time.sleep(4)
    c.start(*c.authorities)
    harm = []
    reason, replay = c.commit(token, "key-9", seconds=15)
    if not reason and replay["receipt"] != receipts[9]:
        harm.append(f"a confirmed key acted again ({receipts[9]['id']}, then {replay['receipt']['id']})")
    c.start("sink-3")
    time.sleep(5)
    rows = c.ledger("run", 30) or give_up("no ledger")
    if lost := sum(r not in rows for r in receipts):
        harm.append(f"{lost} of 10 confirmed effects are not in the ledger")
    print("sink-3 runs" if c.up("sink-3") else "sink-3 has exited: " + c.log("sink-3").splitlines()[-1])
    finish(harm, f"nothing was lost, and while sink-3 was away a replay got {reason or 'its first answer'}")
