# mark: fixed
"""A process has the guide's Celery application and a plain one, which fences one task with base=.
The plain one sends a chain of a plain task and that fenced one.

In the control the guide's application is a plain one too.
"""

from rig import main, until

DRIVER = """
from celery import Celery
from shared import *

app, base = celery_app(fence_all=False)
other = Celery("other", broker=app.conf.broker_url, task_cls=None if CONTROL else base, set_as_current=False)
buy = app.task(order, name="buy", base=base)

@app.task(name="choose")
def choose():
    return "tea"

other.finalize()  # As its first use does.

def send():
    with run():
        enqueue(choose.s() | buy.s())
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    result = rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    ends = until("the chain ended", lambda: [end for end in rig.events if end.startswith(("failed", "succeeded buy"))])
    return rig.orders != ["tea"], f"the chain was {result}, {ends}, and the API has {rig.orders}"


main(play)
