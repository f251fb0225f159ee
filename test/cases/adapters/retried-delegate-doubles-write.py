# mark: fixed
"""A tool makes a write in a `delegate`, the API acts and answers 502, and the tool tries the delegate again.
With --control the loop is inside the delegate."""

from rig import main

JAVASCRIPT = """
import { current } from "rootfence";
import { control, inRun, main, post, report } from "./shared.mjs";

const narrowed = (here, body) => (here ? current().delegate("buyer", body, { allow: ["POST /orders"] }) : body());
async function buy() {
  const { status } = await post("tea", { body: "tea" });
  if (status >= 500) throw new Error(`${status}`);
  return status;
}
const attempt = () => narrowed(!control, buy).catch(async () => void (await report("failed")));
await main(() => inRun(() => narrowed(control, async () => (await attempt()) ?? attempt())));
"""

PYTHON = """
from contextlib import nullcontext
from shared import *

def narrowed(here):
    return current().delegate("buyer", allow=["POST /orders"]) if here else nullcontext()

def buy():
    with run(), narrowed(CONTROL):
        for _ in range(2):
            try:
                with narrowed(not CONTROL):
                    if (status := post("tea", body="tea").status) >= 500:
                        raise ConnectionError(status)
                    return status
            except ConnectionError:
                report("failed")

main(buy)
"""


def play(rig):
    rig.cli("service", "declare", "orders", "--final-status", "502")
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.after_order = lambda request, _: not rig.events and (request.answer(502, "bad gateway") or True)
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
