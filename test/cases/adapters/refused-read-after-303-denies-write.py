# mark: fixed
"""The API makes an order, and answers 303. The proxy refuses the read that the SDK then makes by itself.

The SDK must not report that refusal as the write's. In "scope" the carrier may only POST /orders. In "revoke" the root is
revoked while the API works. In "outside" the location is at another server. With --control the API answers 201.
"""

from rig import CONTROL, main

PYTHON = """
from shared import *

def buy():
    with run(), current().delegate("buyer", allow=["POST /orders"] if sys.argv[1] == "scope" else None):
        try:
            report(str(post("tea", body="tea").status))
        except Error as error:
            report(error.reason)

main(buy)
"""

JAVASCRIPT = """
import { current } from "rootfence";
import { inRun, main, post, report, variant } from "./shared.mjs";

const buy = () =>
  post("tea", { body: "tea" })
    .then(({ status }) => report(String(status)), (error) => report(String(error.reason)));
await main(() => inRun(() => current().delegate("buyer", buy, variant === "scope" ? { allow: ["POST /orders"] } : {})));
"""


def play(rig):
    saw, wrong = [], False
    for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT)):
        for variant in ("scope", "revoke", "outside"):
            root = f"{language}-{variant}"

            def answer(request, _):
                if variant == "revoke":
                    rig.call("Revoke", roots=[{"root": root, "epoch": 1}], reason="a test", waitMs=1000)
                request.send_response(201 if CONTROL else 303)
                request.send_header(
                    "Location", "http://127.0.0.1:%d/pay" % (rig.port + 2) if variant == "outside" else "/orders/1"
                )
                request.send_header("Content-Length", "0")
                request.end_headers()
                return True

            rig.reset()
            rig.after_order = answer
            getattr(rig, language)(driver, variant, TOKEN=rig.root(root)).result()
            [told] = rig.events
            wrong |= bool(rig.orders) and told in ("FORBIDDEN", "REVOKED", "INVALID", "NOT_FOUND")
            saw.append(f"{root}: the write got {told}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
