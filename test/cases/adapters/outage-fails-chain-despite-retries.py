# mark: fixed
"""A chain's second task retries on every error. It starts while the authority's nodes are paused for 45 s.

The control sends that task alone, and it starts in the same pause.
"""

import os
import signal
import time

from rig import main, until, wait

DRIVER = """
from shared import *

app, _ = celery_app()
buy = app.task(order, name="buy", autoretry_for=(Exception,), max_retries=100, default_retry_delay=1)

def send():
    with run():
        later = buy.si("stamp").set(countdown=5)
        if CONTROL:
            enqueue(buy.s("tea")), enqueue(later)
        else:
            enqueue(buy.si("tea") | later)

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    until("the worker was ready", lambda: "ready" in rig.events)
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    until("the first task succeeded", lambda: "succeeded buy" in rig.events)
    time.sleep(1)
    pids = [node["pid"] for node in rig.file["nodes"] if node["role"] == "authority"]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(45)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    wait(lambda: "stamp" in rig.orders, 20)
    return rig.orders != ["tea", "stamp"], f"the tasks ended as {rig.events[1:]}, and the API has {rig.orders}"


main(play)
