# mark: fixed
"""A task sends an alert from on_retry, and has a callback of the same task for its success. It is retried once.

The control's alert is a task of another name.
"""

from rig import main, until

DRIVER = """
from shared import *

app, fenced = celery_app()
mail = app.task(order, name="mail")
alert = app.task(order, name="alert") if CONTROL else mail

class Watched(fenced):
    def on_retry(self, *_):
        enqueue(alert.s("it is late"))

@app.task(name="ship", base=Watched, bind=True)
def ship(task):
    if not task.request.retries:
        raise task.retry(countdown=1)

def send():
    with run():
        enqueue(ship.s() | mail.si("it has shipped"))

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    rig.python(DRIVER, "work")
    until("three tasks ended", lambda: len(rig.events) >= 4)
    return len(
        rig.orders
    ) != 2, f"the tasks ended as {[e for e in rig.events if e != 'ready']}, and the API has {rig.orders}"


main(play)
