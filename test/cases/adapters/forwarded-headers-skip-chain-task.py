# mark: fixed
"""A Celery task orders tea, and passes its headers on to both tasks of a chain, which each order tea too.

The control passes no headers on.
"""

from rig import main, until

DRIVER = """
from shared import *

app, _ = celery_app()
again = app.task(order, name="again")

@app.task(name="buy", bind=True)
def buy(task):
    order("tea")
    headers = {} if CONTROL else task.request.headers
    enqueue(again.si("tea").set(headers=headers) | again.si("tea").set(headers=headers))

def send():
    with run():
        enqueue(buy.s().set(headers={"tenant": "halvard"}))

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    rig.python(DRIVER, "work")
    until("three tasks ended", lambda: len(rig.events) >= 4)
    return len(
        rig.orders
    ) != 3, f"the tasks ended as {[e for e in rig.events if e != 'ready']}, and the API has {rig.orders}"


main(play)
