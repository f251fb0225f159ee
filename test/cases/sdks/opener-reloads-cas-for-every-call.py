# mark: fixed
"""Twenty openers without `tls`, as the guide shows them, make a call each.

On Python 3.11 every call loaded all trusted CAs again, which took 49 ms of CPU. The control passes `tls`.
"""

import os
import ssl
from urllib.request import Request

from rig import CONTROL, main, need

from patience import PATIENCE

CALLS = 20


def case(fence):
    from rootfence import CarrierSpec, protected_opener

    client, token = fence.root()
    [worker] = client.spawn(token, CarrierSpec("buyer", ["orders"]), retry_for=PATIENCE)
    os.environ["SSL_CERT_FILE"] = fence.ca
    loads, load = [], ssl.SSLContext.load_default_certs
    ssl.SSLContext.load_default_certs = lambda *args: loads.append(load(*args))
    for _ in range(CALLS):
        api = protected_opener(worker.token, "orders", fence.proxy, tls=fence.tls if CONTROL else None)
        with api.open(Request(fence.proxy + "/orders", b"{}"), timeout=PATIENCE) as answer:
            need(answer.status == 201, "no order")
    return len(loads) > 1, f"{CALLS} calls loaded the trusted CAs {len(loads)} times"


main(case)
