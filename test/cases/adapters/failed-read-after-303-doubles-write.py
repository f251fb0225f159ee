# mark: fixed
"""The API makes an order and answers 303, and its replica does not have that order yet. So the SDK returns a 404 for the
write, and the tool sends it again. With --control the replica answers 503 in place of 404."""

from rig import CONTROL, main

PYTHON = """
from shared import *

def buy():
    with run():
        for _ in range(3):
            if (status := post("tea", body="tea").status) < 400:
                return status
            report(str(status))

main(buy)
"""

JAVASCRIPT = """
import { inRun, main, post, report } from "./shared.mjs";

await main(() =>
  inRun(async () => {
    for (let attempt = 0; attempt < 3; attempt++) {
      const { status } = await post("tea", { body: "tea" });
      if (status < 400) return status;
      await report(String(status));
    }
  }),
);
"""


def play(rig):
    def see_other(request, _):
        request.send_response(303)
        request.send_header("Location", "/orders/1")
        request.send_header("Content-Length", "0")
        request.end_headers()
        return True

    def lag(request, _):
        if rig.events:
            return False
        request.answer(503 if CONTROL else 404, "not yet")
        return True

    saw, wrong = [], False
    for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT)):
        rig.reset()
        rig.after_order, rig.before_read = see_other, lag
        result = getattr(rig, language)(driver, TOKEN=rig.root(language)).result()
        wrong |= len(rig.orders) > 1
        saw.append(f"{language}: after {rig.events} the tool got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
