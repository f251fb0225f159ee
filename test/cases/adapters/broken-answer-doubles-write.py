# mark: fixed
"""A TypeScript tool sends a write again after its answer broke off, or after its timeout ended the reading."""

import time

from rig import CONTROL, main

DRIVER = """
import { setTimeout as sleep } from "node:timers/promises";
import { inRun, main, post, report, variant } from "./shared.mjs";

await main(() =>
  inRun(async () => {
    for (let attempt = 0; attempt < 2; attempt++) {
      try {
        const signal = AbortSignal.timeout(variant === "timeout" ? 4000 : 10000);
        const response = await post("tea", { body: "tea", signal });
        return await response.text();
      } catch (error) {
        await report(String(error));
        await sleep(2000);
      }
    }
    return "no answer";
  }),
);
"""


def play(rig):
    saw, wrong = [], False
    for variant in ("broken", "timeout"):

        def slowly(request, _):
            if CONTROL or len(rig.orders) > 1:
                return False
            request.send_response(201)
            request.send_header("Transfer-Encoding", "chunked")
            request.end_headers()
            request.wfile.write(b"3\r\nbou\r\n")
            time.sleep(5 if variant == "timeout" else 2)
            if variant == "timeout":
                request.wfile.write(b"3\r\nght\r\n0\r\n\r\n")
            request.close_connection = True
            return True

        rig.reset()
        rig.after_order = slowly
        result = rig.javascript(DRIVER, variant, TOKEN=rig.root(variant)).result()
        wrong |= len(rig.orders) > 1
        saw.append(f"{variant}: after {rig.events} the tool got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
