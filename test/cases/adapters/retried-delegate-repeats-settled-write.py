# mark: fixed
"""A delegate orders, fails, and is tried again. The control has no failure."""

from rig import main

DRIVER = """
from contextlib import suppress
from shared import *

def buy():
    failures = [] if CONTROL else [ConnectionError()]
    with run():
        while True:
            with suppress(ConnectionError), current().delegate("buyer"):
                answer = order("tea")
                if failures:
                    raise failures.pop()
                return answer

main(buy)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) > 1, f"the run got {result}, and the API has {rig.orders}"


main(play)
