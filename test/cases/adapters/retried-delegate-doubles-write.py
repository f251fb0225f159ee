# mark: open
"""A tool makes a write in a `delegate`, the API acts and answers 502, and the tool tries the delegate again.
With --control the loop is inside the delegate."""

from rig import main

PYTHON = """
from contextlib import nullcontext
from shared import *

def narrowed(here):
    return current().delegate("buyer", allow=["POST /orders"]) if here else nullcontext()

def buy():
    with run(), narrowed(CONTROL):
        for _ in range(2):
            try:
                with narrowed(not CONTROL):
                    if (status := current().request("orders", "POST", "/orders", body="tea").status) >= 500:
                        raise ConnectionError(status)
                    return status
            except ConnectionError:
                report("failed")

main(buy)
"""


def play(rig):
    rig.cli("service", "declare", "orders", "--final-status", "502")
    rig.after_order = lambda request, _: not rig.events and (request.answer(502, "bad gateway") or True)
    result = rig.python(PYTHON, TOKEN=rig.root("a")).result()
    return len(rig.orders) > 1, f"after {rig.events} the tool got {result}, and the API has {rig.orders}"


main(play)
