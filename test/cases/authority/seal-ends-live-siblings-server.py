# mark: fixed
"""A carrier starts a helper at a stdio MCP server, and finishes. Its live sibling keeps state in that server.

Other jobs then come and go until the root gets a seal. --control runs too few jobs for a seal.
"""

import json
import time

from corerig import CONTROL, Cluster, main
from gatewayrig import gateway, run_jobs


def scene():
    with Cluster(manifestLimit=16) as c, gateway(c) as call:
        root = c.root("run")
        sibling, browser = c.spawn(root, "sibling"), c.spawn(root, "browser")
        call(browser, "browse")
        c.finish(browser)
        before = json.loads(call(sibling, "note")["content"][0]["text"])
        run_jobs(c, root, 2 if CONTROL else 12)
        time.sleep(8)
        answer = call(sibling, "note")
        if answer.get("isError"):
            print("the sibling's call was refused:", answer["content"][0]["text"])
            answer = call(sibling, "note")
        after = answer["content"][0]["text"]
        lost = bool(answer.get("isError")) or json.loads(after)[:-1] != before
        return lost, f"nothing was revoked or stopped; the live sibling saw the state {before}, and then {after}"


main(scene)
