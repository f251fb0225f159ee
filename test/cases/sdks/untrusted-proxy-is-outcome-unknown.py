# mark: fixed
"""A write goes to a proxy whose certificate is not trusted, from TypeScript, `request` and `arequest`.

Each got OUTCOME_UNKNOWN, although no request was sent. It must get UNAVAILABLE, with a word about the CA.
The control trusts the certificate.
"""

import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, main, need

JAVASCRIPT = """
import { readFileSync } from "node:fs";
import { Client, current, Runs } from "./sdk/src/index.js";

const { env } = process;
const runs = new Runs(new Client(env.NODE, { tls: { ca: readFileSync(env.CA) } }), { proxies: { orders: env.PROXY } });
await runs.run({ token: env.TOKEN, name: "ts", services: ["orders"] }, async () => {
  const answer = current().fetch("orders", "/orders", { method: "POST", body: "{}", key: "ts" });
  console.log(await answer.then(({ status }) => `${status}`, ({ message }) => message));
});
"""


def case(fence):
    from rootfence import Error, Runs

    client, token = fence.root()
    runs = Runs(client, proxies={"orders": fence.proxy}, tls=fence.tls if CONTROL else ssl.create_default_context())

    def python(way):
        with runs.run(token, way, services=["orders"]) as work:
            try:
                answer = getattr(work, way)("orders", "POST", "/orders", json={}, key=way)
                return str((asyncio.run(answer) if way == "arequest" else answer).status)
            except Error as error:
                return str(error)

    with ThreadPoolExecutor(3) as pool:
        ts = pool.submit(fence.javascript, JAVASCRIPT, TOKEN=token, NODE_EXTRA_CA_CERTS=fence.ca if CONTROL else "")
        told = [*pool.map(python, ["request", "arequest"]), ts.result()]
    need(len(fence.api.done) == 3 * CONTROL, f"the API got {len(fence.api.done)} requests")
    is_right = all(one == "201" if CONTROL else one.startswith("UNAVAILABLE") and "CA" in one for one in told)
    return not is_right, "; ".join(told)


main(case)
