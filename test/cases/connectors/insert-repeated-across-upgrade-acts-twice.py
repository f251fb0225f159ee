# mark: fixed
"""An insert that a client of 0.6.0 has made, and a new one repeats, must act once.

A plugin wraps the arguments, the same way each time. With --control there is no plugin.
"""

import subprocess

from dbrig import CONTROL, run
from earlier import checkout_of_0_6_0
from riverrig import SOURCE, Queue


def scene(rig):
    queue = Queue(rig, SOURCE.replace("rand.Text()", "rand.Text()[:0]"))
    subprocess.run(["go", "build", "-o", rig.path("old"), rig.path("queue.go")], cwd=checkout_of_0_6_0(rig), check=True)
    rig.env["ENVELOPE"] = "" if CONTROL else "plugin"
    token = queue.spawn(queue.root("run"), "agent")["token"]
    for queue.program in rig.path("old"), rig.path("old"), queue.program:
        queue.insert(token, "order-1", "acme")
    states = queue.work()
    ids = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}', errors[1] ->> 'error' FROM river_job ORDER BY id")
    return queue.done() != ["acme"], f"jobs: {ids.splitlines()} {states}; invoices: {queue.done()}"


run(scene)
