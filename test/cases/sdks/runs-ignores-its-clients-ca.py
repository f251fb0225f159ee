# mark: fixed
"""A Python `Runs` without `tls` calls a proxy whose CA only its client trusts, and then one that only the system trusts.

The first call failed. The control gives `Runs` the CA.
"""

import asyncio
import os
import ssl

from rig import CONTROL, main

from patience import PATIENCE


def case(fence):
    from rootfence import FRESH, CarrierSpec, Client, Error, Runs

    client, token = fence.root()
    [worker] = client.spawn(token, CarrierSpec("buyer", ["orders"]), retry_for=PATIENCE)

    def order(client, way):
        runs = Runs(client, proxies={"orders": fence.proxy}, tls=fence.tls if CONTROL else None)
        try:
            answer = getattr(runs.work_of(worker.token, "wait"), way)("orders", "POST", "/orders", json={}, key=FRESH)
            return (asyncio.run(answer) if way == "arequest" else answer).status
        except Error as error:
            return error.reason

    told = [order(client, way) for way in ("request", "arequest")]
    os.environ["SSL_CERT_FILE"] = fence.ca
    stranger = Client(fence.url, tls=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    told += [order(stranger, way) for way in ("request", "arequest")]
    return told != [201] * 4 or len(fence.api.done) != 4, f"the calls got {told}, and the API got {len(fence.api.done)}"


main(case)
