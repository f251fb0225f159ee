# mark: fixed
"""A live carrier has a call of 6 s under way at a stdio server, to a tool that is declared to have no effects. A sibling
that once made a plain call is stopped. The call must get its result. With --control nobody is stopped."""

import time
from concurrent.futures import ThreadPoolExecutor

import helperrig
from rig import CONTROL, main


def body(rig):
    agent = helperrig.start(rig)
    rig.cli("service", "declare", "tools", "--no-effects", "tool:read")
    root = rig.root("run")
    reader, sibling = rig.spawn(root, "reader"), rig.spawn(root, "sibling")
    agent(sibling["token"]).call("do")
    time.sleep(1)
    call = ThreadPoolExecutor().submit(agent(reader["token"]).call, "read", "k", {"before": 6})
    time.sleep(1)
    if not CONTROL:
        rig.cli("revoke", "--carrier", sibling["id"], "--reason", "a check", "--yes")
    got = call.result()
    said = got.get("error", {}).get("message") or got["result"]["content"][0]["text"]
    return said != "done", f"the live carrier's call got: {said}"


main(body)
