# mark: sometimes
"""One sink's disk fills up, on a tmpfs (needs the right to mount), so its group refuses effects. The manual says to
replace the node, and 0.6.0 does that. Now `node replace` waits for that node to save a map, which it cannot.
With --control the disk is only low, and has 1 MiB left."""

import subprocess

from disks import *

mounted = []


def mount(*args):
    subprocess.run(["mount", *args]).returncode and give_up("cannot mount")


def own_disk(c):
    os.makedirs(c.data("sink-2"))
    mount("-t", "tmpfs", "-o", "size=2g", "tmpfs", c.data("sink-2"))
    mounted.append(c.data("sink-2"))


cluster = Cluster(machines=ZONES, before_bootstrap=own_disk)
try:
    with cluster as c:
        token = c.carrier("run", ["tickets"])
        c.receipt(token, "first")
        disk = os.statvfs(mounted[0])
        size = (disk.f_blocks - disk.f_bfree) * disk.f_bsize + (CONTROL << 20)
        mount("-o", f"remount,size={size}", mounted[0])
        until(lambda: "sink-2 is low on disk" in c.run("status")[1], "status does not name the disk", 20)
        c.must_run("node", "add", "sink-3", "--like", "sink-2")
        c.reload()
        c.start("sink-3")
        c.ready("sink-3") or give_up("the new node did not start")
        for _ in range(3):
            time.sleep(3)
            code, said = c.run("node", "replace", "sink-2", "sink-3", timeout=40)
            if code == 0:
                break
        code == 0 or "has not saved the newest map" in said or give_up(said)
        reason = c.commit(token, "second", seconds=5)[0]
finally:
    for path in mounted:
        subprocess.run(["umount", path])
    cluster.__exit__()
saw = f"`node replace` exits {code} ({said.splitlines()[0]}), and an effect is {reason or 'committed'}"
finish([saw] * bool(code), saw)
