# mark: fixed
"""A web server's thread sends a chain of a plain task and a fenced one, with the guide's application.

The control sends it from the main thread.
"""

from rig import main, until

DRIVER = """
from concurrent.futures import ThreadPoolExecutor
from celery import Task
from shared import *

app, _ = celery_app()
buy = app.task(order, name="buy")

@app.task(name="choose", base=Task)
def choose():
    report("chosen")
    return "tea"

def send():
    with run():
        enqueue(choose.s() | buy.s())
    return "sent"

send_or_work(app, send if CONTROL else lambda: ThreadPoolExecutor().submit(send).result())
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    result = rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    ends = until("the chain ended", lambda: [end for end in rig.events if end.startswith(("failed", "succeeded buy"))])
    return rig.orders != ["tea"], f"the chain was {result}, {ends}, and the API has {rig.orders}"


main(play)
