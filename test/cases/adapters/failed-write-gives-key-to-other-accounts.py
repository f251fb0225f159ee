# mark: fixed
"""A run sends one order for each of three accounts, which a header names. The API answers the first with 500.

The control names the account in the body too.
"""

from rig import main

JAVASCRIPT = """
import { control, inRun, main, post } from "./shared.mjs";

await main(() => inRun(async () => {
  for (const account of ["ada", "bob", "cy"]) {
    const init = { body: control ? account : "tea", headers: { "X-Account": account } };
    await (await post(account, init)).text();
  }
  return "done";
}));
"""

PYTHON = """
from shared import *

def whole():
    with run():
        for account in ["ada", "bob", "cy"]:
            body = account if CONTROL else "tea"
            post(account, body=body, headers={"X-Account": account})
    return "done"

main(whole)
"""


def play(rig):
    rig.cli("service", "set", "orders", "--allow-headers", "X-Account")
    rig.before_order = lambda request, _: request.headers["X-Account"] == "ada" and not request.answer(500, "oops")
    drivers = [rig.javascript(JAVASCRIPT, TOKEN=rig.root("ts")), rig.python(PYTHON, TOKEN=rig.root("py"))]
    results = [driver.result() for driver in drivers]
    return len(rig.orders) != 4, f"the runs got {results}, and the API has {len(rig.orders)} of the other 4 orders"


main(play)
