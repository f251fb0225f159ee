# mark: fixed
"""A Celery task with no retries takes items out of its argument as it works. Its root is suspended for 3 s."""

import time

from rig import CONTROL, main, until

DRIVER = """
from shared import *

app, _ = celery_app()

@app.task(name="buy")
def buy(items):
    while items:
        order(items.pop(0))

def send():
    with run():
        enqueue(buy.s(["tea", "jam", "rum"]))

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    if not CONTROL:
        rig.cli("suspend", "a", "--reason", "a test")
    rig.python(DRIVER, "work")
    until("the worker was ready", lambda: "ready" in rig.events)
    if not CONTROL:
        time.sleep(3)
        rig.cli("resume", "a")
    (ending,) = until("the task ended", lambda: [event for event in rig.events if "buy" in event])
    return rig.orders != [
        "tea",
        "jam",
        "rum",
    ], f"the task for tea, jam and rum ended as {ending!r}, and the API has {rig.orders}"


main(play)
