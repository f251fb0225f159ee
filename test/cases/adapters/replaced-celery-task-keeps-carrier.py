# mark: open
"""A Celery task replaces itself with another, which succeeds. The first one's carrier must be finished, or no seal ever
takes it or its run. In the control the task sends the other, and returns.
"""

from rig import main, until, wait

DRIVER = """
from shared import *

app, _ = celery_app()

@app.task(name="buy")
def buy():
    order("tea")

@app.task(name="choose", bind=True)
def choose(task):
    other = buy.si().set(job_id="tea")
    other.delay() if CONTROL else task.replace(other)

def send():
    with run():
        enqueue(choose.s())

send_or_work(app, send)
"""


def play(rig):
    def left():
        return [carrier["name"].split()[0] for carrier in rig.carriers("a") if not carrier.get("finished")]

    rig.redis()
    rig.python(DRIVER, "work")
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    until("the second task was finished", lambda: rig.orders and "buy" not in left())
    return not wait(lambda: not left(), 5), f"the API has {rig.orders}, and the unfinished carriers are {left()}"


main(play)
