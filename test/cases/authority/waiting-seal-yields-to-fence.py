# mark: fixed
"""A seal waits for a finished carrier's helper at a stdio MCP server, which a live sibling uses.

A stop, a suspension and a revoke must each still be acknowledged, and only once that process has ended.
--control runs too few jobs for a seal.
"""

import time

from corerig import CONTROL, Cluster, main
from gatewayrig import gateway, run_jobs


def scene():
    with Cluster(manifestLimit=16) as c, gateway(c) as call:
        c.root("next")
        for name in ("stop", "suspend", "revoke"):
            root = c.root(name)
            sibling, parent = c.spawn(root, "sibling"), c.spawn(root, "parent")
            browser = c.spawn(parent, "browser")
            call(sibling, "note")
            call(browser, "browse")
            c.finish(browser)
            run_jobs(c, root, 2 if CONTROL else 10)
            time.sleep(2)
            words = {"stop": ["revoke", "--carrier", parent["id"], "--yes"], "revoke": ["revoke", name, "--yes"]}
            if name == "revoke":
                c.rebind(sibling, "next")
            c.ok(*words.get(name, ["suspend", name]), "--reason", "a check", "--wait", "30s")
            if name == "suspend":
                c.ok("resume", name)
            if not call(sibling, "note").get("isError"):
                return True, f"the helper's process outlived the {name}"
        return False, "each ended the helper's process"


main(scene)
