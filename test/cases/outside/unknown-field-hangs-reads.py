# mark: fixed
"""A binary request has one field that the node does not know, as a newer client's would. Every node must give it the
same answer in good time: its result, or a final refusal. With --control the field is left out."""

import concurrent.futures
import time

from corerig import CONTROL, RETRY, Cluster, main, need, request

UNKNOWN = b"" if CONTROL else b"\xf8\x06\x01"  # Field 111, with the number 1.
BODY = b"\x0a\x03run\x10\x01"  # The root "run", and the epoch 1.
METHODS = ["GetRoot", "GetRevocation", "GetCertificate", "DescribeCertificate", "ListCarriers", "ListAcceptances"]


def scene():
    with Cluster() as c:
        c.commit(c.spawn(c.root("run"), "agent"))
        need(c.revoke("run")[0] is None, "the revoke failed")
        time.sleep(2)
        headers = {"Content-Type": "application/proto", "Authorization": "Bearer " + c.info["operatorKey"]}

        def ask(pair):
            method, node = pair
            began = time.monotonic()
            body = (BODY[:5] if method == "GetRoot" else BODY) + UNKNOWN
            status, got, data = request(c.urls[node], "/rootfence.v1.Authority/" + method, body, headers, 40)
            why = "success" if status == 200 else got.get("Rootfence-Reason", "NO_ANSWER")
            print(
                f"{method} at {node}: {why} after {time.monotonic() - began:.1f} s", data[:170] if status != 200 else ""
            )
            return method, why

        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            answers = list(pool.map(ask, [(m, n) for m in METHODS for n in c.of("authority")]))
        bad = [(method, why) for method, why in answers if why in RETRY]
        if bad:
            return True, (
                f"{len(bad)} of {len(answers)} reads of a healthy cluster got {sorted({why for _, why in bad})}, and "
                f"{sum(why == 'success' for _, why in answers)} succeeded: {sorted({method for method, _ in bad})}"
            )
        return False, f"all {len(answers)} reads got {sorted({why for _, why in answers})}"


main(scene)
