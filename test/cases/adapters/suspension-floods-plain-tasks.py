# mark: fixed
"""A fenced task sends a chain of a plain task and a fenced one, while its root is suspended for 7 s.

The control suspends nobody.
"""

from rig import CONTROL, main, until, wait

DRIVER = """
from celery import Task
from shared import *

app, _ = celery_app()
buy = app.task(order, name="buy")

@app.task(name="choose", base=Task)
def choose():
    report("chosen")
    return "tea"

@app.task(name="plan")
def plan():
    enqueue(choose.s() | buy.s())

def send():
    with run():
        enqueue(plan.s())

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
        wait(lambda: False, 7)
        rig.cli("resume", "a")
    wait(lambda: rig.orders, 15)
    runs, failures = rig.events.count("chosen"), [event for event in rig.events if event.startswith("failed")]
    return runs != 1 or rig.orders != ["tea"], f"the plain task ran {runs} times, {failures}, the API has {rig.orders}"


main(play)
