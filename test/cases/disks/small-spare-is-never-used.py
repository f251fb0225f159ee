# mark: by-hand
"""A spare sink has a disk of 750 MiB, and the group's store has under 1 MiB. A member is lost, and repair must give
its replica to the spare. The disk is a tmpfs in a mount namespace of that node's own (needs the right to make one).
--control makes it larger."""

from disks import *

with Cluster(machines=ZONES) as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    c.must_run("node", "repair", "on", "--after", "3s")
    c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4", "--zone", "zone-4")
    c.reload()
    os.makedirs(c.data("sink-3"), exist_ok=True)
    c.reboot("sink-3")
    mount = f'mount -t tmpfs -o size={"2g" if CONTROL else "750m"} tmpfs "$0" && exec "$@"'
    nodes.Cluster.start(c, "sink-3", prefix=["unshare", "--mount", "sh", "-c", mount, c.data("sink-3")])
    c.ready("sink-3") or give_up("the spare did not start: " + c.log("sink-3")[-300:])
    time.sleep(10)
    c.run("status")[0] == 0 or give_up("the cluster is not healthy")
    c.kill("sink-0")
    end = time.monotonic() + 25
    while not (moved := "sink-3" in c.group()["members"]) and time.monotonic() < end:
        time.sleep(1)
    time.sleep(4)
    c.receipt(token, "second")
    print(c.run("status")[1])
    finish(["the spare has not taken the lost replica"] * (not moved), "the spare has the replica, and effects go on")
