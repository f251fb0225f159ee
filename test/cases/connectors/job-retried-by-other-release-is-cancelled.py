# mark: fixed
"""A job that fails at a worker of 0.6.0 must be retried by a new one. With --control both workers are new.

The first run returns riverguard.Finished. With --reverse the new worker comes first.
"""

import subprocess
import sys

from dbrig import CONTROL, run, wait
from earlier import checkout_of_0_6_0
from riverrig import SOURCE, Queue

MARK = "riverguard.Finished"
FAIL = 'if os.Getenv("FAIL") != "" { return %s(fmt.Errorf("the upstream is busy")) }' % MARK


def scene(rig):
    queue = Queue(rig, SOURCE.replace("//BEFORE ACT", FAIL))
    subprocess.run(["go", "build", "-o", rig.path("old"), rig.path("queue.go")], cwd=checkout_of_0_6_0(rig), check=True)
    programs = [queue.program if CONTROL else rig.path("old"), queue.program]
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme")
    queue.program, second = reversed(programs) if "--reverse" in sys.argv else programs
    queue.work(0, FAIL="1", WHOLE="1")
    wait(lambda: queue.pg.sql("SELECT errors FROM river_job"), 30, "the first attempt")
    rig.end(queue.worker)
    queue.program = second
    states = queue.work(40, WHOLE="1")
    error = queue.pg.sql("SELECT errors[cardinality(errors)] ->> 'error' FROM river_job")
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}; last error: {error}"


run(scene)
