# mark: fixed
"""One sink's machine is put back from an image that was made before `service add --shared`, so its data and its files
are both old. Later the leader's process is killed and started. The two sound members must serve again.
--control makes the image after the service was added."""

import json
import os
import shutil
import sys
import time

from nodes import Cluster, give_up


def group(c):
    groups = json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"]
    return next(g for g in groups if g["name"] == "tickets.0")


def add_service(c):
    c.must_run("service", "add", "billing", "--shared", "--external")
    c.reload()


services = [
    {"name": "tickets", "handler": "tickets", "partitions": 1},
    {"name": "crm", "external": True, "partitions": 1},
]
with Cluster(services) as c:
    old = group(c)["members"][0]
    folders = {os.path.dirname(c.node[old]["config"]): c.dir + "/image-files", c.data(old): c.dir + "/image-data"}
    if "--control" in sys.argv:
        add_service(c)
    c.stop(old)
    for folder, image in folders.items():
        shutil.copytree(folder, image)
    c.start(old)
    c.ready(*c.names, leaders=True) or give_up("the node did not come back")
    if "--control" not in sys.argv:
        add_service(c)
    token = c.carrier("run", ["tickets"])
    c.carrier("other", ["billing"])
    c.revoke("other")[0] is None or give_up("the added service does not work")

    c.stop(old)
    for folder, image in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(image, folder)
    c.start(old)
    time.sleep(6)
    c.commit(token, "first")[0] is None or give_up("no effect after the machine was put back")
    time.sleep(1)
    leader = group(c)["leader"]
    c.kill(leader)
    c.start(leader)
    time.sleep(3)
    reason = c.commit(token, "second", seconds=40)[0]
    revoke = c.revoke("run", seconds=5)[0]
    all(map(c.up, set(c.names) - {old})) or give_up("a sound node has stopped")
    print(c.run("status")[1].split("\n\n")[-1], end="")
    print(
        f"after a restart of {leader}, an effect at tickets is {reason or 'committed'}, a revoke is",
        f"{revoke or 'acknowledged'}, and {group(c)['leader'] or 'nobody'} leads",
    )
    sys.exit(1 if reason else 0)
