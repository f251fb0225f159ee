# mark: fixed
"""The shard's replica has moved from authority-0 to authority-3, and is on its way to authority-4 when the authority loses
power. authority-3 still votes, and has an acknowledged revoke. authority-1 returns on a backup from before the first move, and
authority-2 on an empty disk. They must wait for authority-3. --control leaves the second move out."""

from links import Links

from disks import *
from patience import PATIENCE

links = Links()
with Cluster(before_bootstrap=links.attach, machines=ZONES) as c:
    a = [f"authority-{i}" for i in range(5)]
    c.must_run("node", "repair", "off")
    for i in 3, 4:
        c.must_run("node", "add", a[i], "--like", a[0], "--host", f"127.0.0.{i + 1}", "--zone", "zone-1")
    c.reload()
    links.attach(c, a[3], a[4])
    c.start(a[3], a[4])
    shard = next(
        g["name"]
        for g in json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"]
        if g["name"] not in ("control", "tickets.0")
    )
    root = c.must("authority", "Authority/CreateRoot", {"root": "revoked", "services": ["tickets"]})["token"]
    for i in range(4):  # So that a snapshot takes a while.
        token = c.must("authority", "Authority/CreateRoot", {"root": f"r{i}", "services": ["tickets"]})["token"]
        jobs = [{"name": os.urandom(30).hex(), "kind": "job", "services": ["tickets"]} for _ in range(1000)]
        c.must("authority", "Authority/Spawn", {"token": token, "carriers": jobs})
    c.stop(a[1])
    c.back_up("backup", a[1])
    c.start(a[1])
    c.ready(*c.names, leaders=True) or give_up("authority-1 did not come back")
    c.must_run("node", "move", shard, "--from", a[0], "--to", a[3])
    until(lambda: len(os.listdir(c.data(a[0], "stores"))) == 1, "authority-0 kept its replica")

    c.revoke("revoked", PATIENCE)[0] is None or give_up("the revoke was not acknowledged")
    c.must("authority", "Authority/GetCertificate", {"root": "revoked", "epoch": 1})
    if not CONTROL:
        links.slow(a[4], 10_000)
        c.begin("node", "move", shard, "--from", a[3], "--to", a[4])
        until(lambda: c.group(shard)["moving"], "the second move did not begin")
    time.sleep(3)
    keeper = next(r for r in c.group(shard)["replicas"] if r["node"] == a[3])
    keeper["ready"] and a[3] in keeper["voters"] or give_up("authority-3 is no voter, or has not caught up")

    c.end_command()
    c.kill(*a)
    c.reboot(*a)
    links.restore_speed()
    c.put_back("backup", a[1])
    c.empty(a[2])
    c.start(a[0], a[1], a[2], a[4])
    job = {"name": "late", "kind": "job", "services": ["tickets"]}
    reason, reply = c.call("authority", "Authority/Spawn", {"token": root, "carriers": [job]}, 20)
    harm = [] if reason else ["the revoked and certified root spawned a carrier"]
    if not reason and not c.commit(reply["carriers"][0]["token"], "late")[0]:
        harm.append("that carrier committed an effect")
    c.start(a[3])
    time.sleep(5)
    print("authority-3 runs" if c.up(a[3]) else "authority-3 has exited: " + c.log(a[3]).splitlines()[-1])
    after = c.call("authority", "Authority/Spawn", {"token": root, "carriers": [{**job, "name": "later"}]}, 20)[0]
    if not after:
        harm.append("the root is still live with authority-3 back")
    finish(harm, f"a spawn under the revoked root got {reason} without authority-3, and {after} with it")
