# mark: fixed
"""A fenced task fails, and its link_error should order a refund. That takes (request, exc, traceback), as is usual.

The control's takes only the task's id.
"""

from rig import main, until, wait

DRIVER = """
from shared import *

app, _ = celery_app()

@app.task(name="buy")
def buy():
    order("tea")
    raise RuntimeError("it cannot be shipped")

@app.task(name="refund")
def refund(request, exc, traceback):
    order("refund")

@app.task(name="old refund")
def old_refund(task_id):
    order("refund")

def send():
    with run():
        errback = (old_refund if CONTROL else refund).s()
        refused(lambda: buy.apply_async(job_id="tea", link_error=errback))
        buy.apply_async(job_id="tea", link_error=errback.set(job_id="tea"))
    return "sent"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    if (sent := rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()) != "sent":
        return False, f"the task was refused as {sent} when it was sent"
    worker = rig.python(DRIVER, "work")
    until("the task ran", lambda: rig.orders)
    wait(lambda: "refund" in rig.orders, 10)
    logged = "no run is under way" in worker.output()
    return rig.orders != [
        "tea",
        "refund",
    ], f"the API has {rig.orders}; the worker logged 'no run is under way': {logged}"


main(play)
