# mark: fixed
"""An application's tasks are fenced by default, and some opt out. A run sends chords of only those plain tasks, which must run.

In the control the application's tasks are plain by default.
"""

from rig import main, until

DRIVER = """
from celery import Task, chord, group
from shared import *

app, base = celery_app(fence_all=not CONTROL)
buy = app.task(order, name="buy", base=base)

@app.task(name="quote", base=Task)
def quote(*_):
    return "tea"

@app.task(name="end", base=Task)
def end(_):
    pass

def send():
    quotes = [quote.s(), quote.s()]
    canvas = {
        "one task": lambda: chord(quotes, end.s()),
        "a chain": lambda: chord(quotes, quote.s() | end.s()),
        "after a task": lambda: quote.s() | group(quotes) | end.s(),
    }[sys.argv[1]]()
    with run():
        canvas.delay()
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    saw, wrong, last = [], False, ("failed", "succeeded end")
    for number, shape in enumerate(("one task", "a chain", "after a task")):
        rig.reset()
        result = rig.python(DRIVER, shape, TOKEN=rig.root(f"run-{number}")).result()
        if result == "sent":
            result = until("the chord ended", lambda: [end for end in rig.events if end.startswith(last)])[0]
        wrong |= result != "succeeded end"
        saw.append(f"{shape}: {result}")
    return wrong, "; ".join(saw)


main(play)
