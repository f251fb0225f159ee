# mark: sometimes
"""Repair is off, and each sync of one sink takes 1.5 s (by strace). The manual says to replace such a node, and 0.6.0
does that. Now every try is refused, since that node must save within 2 s a map which the try itself has just changed.
With --control a sync takes 20 ms."""

import subprocess

from disks import *


def slow_down(c, name):
    delay = f"inject={SYNCS}:delay_enter={(20 if CONTROL else 1500) * 1000}"
    fault = ["strace", "-qq", "-f", "-o", os.devnull, "-e", f"trace={SYNCS}", "-e", delay]
    atexit.register(subprocess.Popen([*fault, "-p", str(c.procs[name].pid)], stderr=subprocess.DEVNULL).kill)


shutil.which("strace") or give_up("there is no strace")
with Cluster(machines=ZONES) as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    c.must_run("node", "repair", "off")
    c.must_run("node", "add", "sink-3", "--like", "sink-2")
    c.reload()
    c.start("sink-3")
    c.ready("sink-3") or give_up("the new node did not start")
    slow_down(c, "sink-2")
    time.sleep(3)
    refusals = []
    while len(refusals) < 4:
        code, said = c.run("node", "replace", "sink-2", "sink-3", timeout=120)
        if code == 0:
            finish([], f"the node was replaced after {len(refusals)} refusals")
        "has not saved the newest map" in said or give_up(said)
        refusals.append(said.strip())
        time.sleep(7)
    finish([f"all {len(refusals)} tries were refused: {refusals[-1]}"], "")
