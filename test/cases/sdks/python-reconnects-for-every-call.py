# mark: fixed
"""The Python client makes 50 calls through a proxy with `request`, 50 with `arequest` and 50 with an opener.

Each made a TLS connection of its own. Every `arequest` has another event loop. The control makes one call each way.
"""

import asyncio
import sys
from urllib.parse import urlsplit
from urllib.request import Request

from rig import CONTROL, main, need

from patience import PATIENCE

CALLS = 1 if CONTROL else 50


def case(fence):
    from rootfence import FRESH, Runs, protected_opener

    client, token = fence.root()
    ports = []
    sys.addaudithook(lambda event, args: ports.append(args[1][1]) if event == "socket.connect" else None)
    runs = Runs(client, proxies={"orders": fence.proxy}, tls=fence.tls)
    with runs.run(token, "buyer", services=["orders"]) as work:
        api = work.use(lambda own: protected_opener(own, "orders", fence.proxy, tls=fence.tls))
        ways = {
            "request": lambda: work.request("orders", "POST", "/orders", json={}, key=FRESH),
            "arequest": lambda: asyncio.run(work.arequest("orders", "POST", "/orders", json={}, key=FRESH)),
            "opener": lambda: api.open(Request(fence.proxy + "/orders", b"{}"), timeout=PATIENCE),
        }
        made = {}
        for way, call in ways.items():
            ports.clear()
            for _ in range(CALLS):
                need(call().status == 201, "no order")
            made[way] = ports.count(urlsplit(fence.proxy).port)
    need(all(made.values()), "the connections were not counted")
    return max(made.values()) > 10, f"{CALLS} calls in a row made these connections: {made}"


main(case)
