# mark: fixed
"""Some tasks are fenced with base=, as the guide allows. A chain has a plain task between two fenced ones."""

from rig import main

DRIVER = """
from celery import Task
from celery.exceptions import TimeoutError
from shared import *

app, fenced = celery_app(fence_all=False)
buy = app.task(order, name="buy", base=fenced)

@app.task(name="format", base=fenced if CONTROL else Task)
def format_label(answer):
    return "stamp"

def send():
    with run():
        result = enqueue(buy.s("tea") | format_label.s() | buy.s())
    try:
        return result.get(timeout=20)
    except TimeoutError:
        return f"no answer in 20 s, with the states {result.parent.state} and {result.state}"

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    result = rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    refused_whole = result == "INVALID" and not rig.orders
    return rig.orders != [
        "tea",
        "stamp",
    ] and not refused_whole, f"the chain gave {result}, and the API has {rig.orders}"


main(play)
