# mark: open
"""Known: a Celery chord of fenced tasks is refused. The control sends the same tasks as a chain."""

from rig import main, wait

DRIVER = """
from celery import chain, chord
from shared import *

app, _ = celery_app()
buy = app.task(order, name="buy")

def send():
    tea, jam, stamp = (buy.si(item) for item in ("tea", "jam", "stamp"))
    with run():
        enqueue(chain(tea, jam, stamp) if CONTROL else chord([tea, jam], stamp))
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    result = rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    wait(lambda: len(rig.orders) >= 3, 30 if result == "sent" else 3)
    return sorted(rig.orders) != ["jam", "stamp", "tea"], f"sending gave {result}, and the API has {rig.orders}"


main(play)
