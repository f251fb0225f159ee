# mark: fixed
"""A Celery worker has a guard with a lock file, and the service declares --finished-within 2s.

A pool process is killed during an act, and Celery replaces it. The control kills the whole worker, and starts it again.
"""

import os
import signal

from rig import CONTROL, main, until, wait

DRIVER = """
import time
from shared import *

app, _ = celery_app()
if sys.argv[1] == "work":
    guard = Client(env["NODE"], key=env["KEY"]).guard("billing", lock_file="worker.lock")

def act(attempt):
    report(f"acting {os.getpid()}")
    time.sleep(100)

@app.task(name="charge")
def charge():
    current().use(lambda token: guard.run(token, "charge", "", act))

def send():
    with runs.run(env["TOKEN"], "run", services=["billing"]):
        enqueue(charge.s())

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    worker = rig.python(DRIVER, "work", KEY=rig.file["operatorKey"])
    (acting,) = until("the act began", lambda: [event for event in rig.events if event.startswith("acting")])
    if CONTROL:
        worker.kill()
        rig.python(DRIVER, "work", KEY=rig.file["operatorKey"])
    else:
        os.kill(int(acting.split()[1]), signal.SIGKILL)
    rig.call("Revoke", roots=[{"root": "a", "epoch": 1}], reason="a test", waitMs=1)
    acknowledged = wait(lambda: rig.call("GetRoot", root="a", epoch=1)["revocation"]["acknowledged"], 75)
    return not acknowledged, f"the revoke was {'acknowledged' if acknowledged else 'still pending 75 s after the kill'}"


main(play)
