# mark: fixed
"""A run sends a Celery chord of plain tasks, and a fenced task follows it. That must run, or the sending must be refused.

A chord that no fenced task follows must run. The control has one plain task in the group's place.
"""

from rig import main, until

DRIVER = """
from celery import group
from shared import *

app, base = celery_app(fence_all=False)
buy = app.task(order, name="buy", base=base)

@app.task(name="quote")
def quote(*_):
    return "tea"

@app.task(name="end")
def end(_):
    pass

def send():
    middle = quote.s() if CONTROL else group(quote.s(), quote.s())
    canvas = {
        "first": lambda: middle | quote.s() | buy.s(),
        "later": lambda: quote.s() | middle | quote.s() | buy.s(),
        "plain": lambda: quote.s() | middle | quote.s() | end.s(),
    }[sys.argv[1]]()
    with run():
        canvas.delay() if sys.argv[1] == "plain" else enqueue(canvas)
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    saw, wrong, last = [], False, ("failed", "succeeded buy", "succeeded end")
    for shape in ("first", "later", "plain"):
        rig.reset()
        result = rig.python(DRIVER, shape, TOKEN=rig.root(shape)).result()
        if result == "sent":
            result = until("the chain ended", lambda: [end for end in rig.events if end.startswith(last)])[0]
        is_right = result == "INVALID" or rig.orders == ["tea"]
        wrong |= result != "succeeded end" if shape == "plain" else not is_right
        saw.append(f"{shape}: {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
