# mark: fixed
"""A run lends its token with `use` to code that spawns a helper. The operator stops only that helper, and the run catches
the helper's REVOKED. The run must go on. With --control the error is caught inside `use`."""

from rig import main

PYTHON = """
from contextlib import nullcontext, suppress
from shared import *
from rootfence import CarrierSpec

client = Client(env["NODE"])

def helper(token):
    [child] = client.spawn(token, CarrierSpec("helper", ["tickets"]))
    report("spawned")
    with suppress(Error) if CONTROL else nullcontext():
        client.commit(child.token, "tickets", "k", "{}")

def work():
    with run():
        with suppress(Error):
            current().use(helper)
        return order("tea")

main(work)
"""

JAVASCRIPT = """
import { current } from "rootfence";
import { client, control, inRun, main, order, report } from "./shared.mjs";

async function helper(parent) {
  const [{ token }] = await client.spawn(parent, [{ name: "helper", services: ["tickets"] }]);
  await report("spawned");
  await client.commit("tickets", { token, key: "k", payload: "{}" }).catch((error) => control || Promise.reject(error));
}
await main(() => inRun(() => current().use(helper).catch(() => {}).then(() => order("tea"))));
"""


def play(rig):
    saw, wrong = [], False
    for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT)):
        rig.reset()
        rig.on["spawned"] = lambda: rig.call("RevokeCarrier", carrier=f"{language}/1/2", reason="it loops")
        result = getattr(rig, language)(driver, TOKEN=rig.root(language)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{language}: the live run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
