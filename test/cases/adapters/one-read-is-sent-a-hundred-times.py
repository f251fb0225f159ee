# mark: fixed
"""A tool sends one GET through current(), at a service that does not declare that reads have no effects.

The API's handler acts, and then drops the connection. The control sends a POST in its place.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { current } from "rootfence";
import { inRun, main, variant } from "./shared.mjs";

await main(() => inRun(async () => (await current().fetch("orders", "/send?to=ada", { method: variant, key: variant === "POST" ? "ada" : undefined })).status));
"""

PYTHON = """
from shared import *

def whole():
    with run():
        return current().request("orders", sys.argv[1], "/send?to=bob", key="bob" if CONTROL else None).status

main(whole)
"""


def play(rig):
    sent = []

    def drop(request, _):
        sent.append(request.path)
        request.close_connection = True
        return True

    rig.before_order = rig.before_read = drop
    method = "POST" if CONTROL else "GET"
    drivers = [
        rig.javascript(JAVASCRIPT, method, TOKEN=rig.root("ts")),
        rig.python(PYTHON, method, TOKEN=rig.root("py")),
    ]
    results = [driver.result() for driver in drivers]
    counts = [sent.count(f"/send?to={name}") for name in ("ada", "bob")]
    permits = rig.cli("permit", "list", "--service", "orders", "--json").count('"attemptId"')
    saw = f"one {method} each from ts and py got {results}, reached the API {counts} times, and left {permits} permits open"
    return max(counts) > 1, saw


main(play, declares_reads=False)
