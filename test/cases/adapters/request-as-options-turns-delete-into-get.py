# mark: fixed
"""A TypeScript tool passes a Request as the options of current().fetch, as one can with fetch, and as a wrapper for an HTTP
library that hands over Requests would. The API must get its DELETE, once that has a key. With --control the options are plain."""

from rig import Api, main

DRIVER = """
import { current } from "rootfence";
import { control, env, inRun, main, refused } from "./shared.mjs";

const url = `${env.ORDERS.split(",")[0]}/orders/1`;
const send = (init) => current().fetch("orders", url, control ? init : new Request(url, init));
await main(() => inRun(async () => {
  await refused(() => send({ method: "DELETE" }));
  return (await send({ method: "DELETE", headers: { "Idempotency-Key": "cancel-1" } })).status;
}));
"""


def play(rig):
    seen = []
    Api.do_DELETE = Api.do_GET
    rig.before_read = lambda request, _: seen.append(request.command)
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return result != "200" or seen != ["DELETE"], f"the DELETE got {result}, and the API saw {seen}"


main(play)
