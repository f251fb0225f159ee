# mark: fixed
"""A run sends a Celery chain of a plain task and a fenced one, while its root has no room for another carrier.

The control leaves room.
"""

from rig import CONTROL, CannotTell, main, until

DRIVER = """
from shared import *

app, base = celery_app(fence_all=False)
buy = app.task(order, name="buy", base=base)

@app.task(name="choose")
def choose():
    return "tea"

def send():
    with run():
        report("running")
        enqueue(choose.s() | buy.s())
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    token = rig.root("a")

    def fill():
        for batch, size in enumerate([999] * 10 + [1] * (0 if CONTROL else 20)):
            specs = [{"name": f"other {batch} {i}", "kind": "job", "services": ["tickets"]} for i in range(size)]
            try:
                rig.call("Spawn", token=token, carriers=specs)
            except CannotTell as error:
                if "TOO_LARGE" not in str(error):
                    raise
                return

    rig.on["running"] = fill
    rig.redis()
    rig.python(DRIVER, "work")
    if (result := rig.python(DRIVER, "send", TOKEN=token).result()) != "sent":
        return False, f"the sender got {result}"
    ends = until("the chain ended", lambda: [end for end in rig.events if end.startswith(("failed", "succeeded buy"))])
    return rig.orders != ["tea"], f"the chain was sent, {ends}, and the API has {rig.orders}"


main(play)
