# mark: fixed
"""A program that has imported the Celery adapter sends a plain task with the option `app`. The control leaves it out."""

from rig import main

DRIVER = """
from celery import Celery
import rootfence.celery
from shared import *

def send():
    app = Celery(broker="memory://")
    try:
        return app.send_task("plain", **({} if CONTROL else {"app": app})).id and "sent"
    except TypeError as error:
        return error

main(send)
"""


def play(rig):
    result = rig.python(DRIVER).result()
    return result != "sent", f"the sender got: {result}"


main(play)
