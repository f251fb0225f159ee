# mark: fixed
"""A TypeScript tool passes a Request as the options of current().fetch, as one can with fetch, and as a wrapper for an HTTP
library that hands over Requests would. The API must get its DELETE, or the call must fail. With --control the options are plain."""

from rig import Api, main

DRIVER = """
import { current } from "rootfence";
import { control, env, inRun, main } from "./shared.mjs";

const request = new Request(`${env.ORDERS.split(",")[0]}/orders/1`, { method: "DELETE" });
await main(() => inRun(async () => (await current().fetch("orders", request.url, control ? { method: "DELETE" } : request)).status));
"""


def play(rig):
    seen = []
    Api.do_DELETE = Api.do_GET
    rig.before_read = lambda request, _: seen.append(request.command)
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return result == "200" and seen != ["DELETE"], f"the DELETE got {result}, and the API saw {seen}"


main(play)
