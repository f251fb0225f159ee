# mark: open
"""A carrier starts a helper at a stdio MCP server, and finishes. Its live sibling keeps state in that server.

A seal takes the first carrier, and the root then needs all its room. --control starts no helper.
"""

from corerig import CONTROL, Cluster, main
from gatewayrig import gateway, run_jobs


def scene():
    with Cluster(manifestLimit=16) as c, gateway(c) as call:
        root = c.root("run")
        sibling, browser = c.spawn(root, "sibling"), c.spawn(root, "browser")
        call(browser, "note" if CONTROL else "browse")
        c.finish(browser)
        call(sibling, "note")
        run_jobs(c, root, 12)
        for i in range(15):
            c.spawn(root, f"lasting-{i}")
        answer = call(sibling, "note")
        return bool(answer.get("isError")), f"nothing was revoked; the sibling got {answer['content'][0]['text']}"


main(scene)
