# mark: fixed
"""A Python function passes on its default, key=None, which must be refused.

It then passes a key. The API acts, and drops the connection thrice.
"""

from rig import main

DRIVER = """
from shared import *

def buy(item, key=None):
    options = {} if CONTROL else {"key": key}
    return current().request("orders", "POST", "/orders", body=item, **options).status

def whole():
    with run():
        refused(lambda: buy("tea"))
        return current().request("orders", "POST", "/orders", body="tea", key="tea").status

main(whole)
"""


def play(rig):
    def drop(request, _):
        request.close_connection = len(rig.orders) <= 3
        return request.close_connection

    rig.after_order = drop
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) != 1, f"one call of request got {result}, and the API has {rig.orders}"


main(play)
