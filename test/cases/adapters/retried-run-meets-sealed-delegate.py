# mark: fixed
"""A run's delegate only reads, and ends. The run then fails once before its order, and its root seals meanwhile."""

from rig import CONTROL, main

DRIVER = """
from contextlib import suppress
from shared import *

def attempt(fails):
    with run():
        with current().delegate("reader") as reader:
            reader.request("orders", "GET", "/stock")
        if fails:
            raise ConnectionError(report("fails"))
        return order("tea")

with suppress(ConnectionError):
    attempt(True)
main(lambda: attempt(False))
"""


def play(rig):
    token = rig.root("a")
    rig.on["fails"] = lambda: None if CONTROL else rig.age("a", token)
    result = rig.python(DRIVER, TOKEN=token).result()
    return rig.orders != ["tea"], f"the retried run got {result}, and the API has {rig.orders}"


main(play)
