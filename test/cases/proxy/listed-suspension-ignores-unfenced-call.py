# mark: fixed
"""In observe mode, the API works for up to 15 s on a request without a token, and its service is suspended.
ListServiceSuspensions must not say "acknowledged" before that request has landed. --control sends it with a token."""

import json
import threading

from rig import CONTROL, Api, Cluster, background, fetch, need, run, wait_for

arrived, listed, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(listed.wait(15))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        url = next(n["url"] for n in c.nodes if n["role"] == "authority")
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + c.info["operatorKey"]}

        def states():
            got = fetch(url, "POST", "/rootfence.v1.Authority/ListServiceSuspensions", "{}", headers)
            return [s["state"] for s in json.loads(got.body).get("suspensions", [])]

        c.must("service", "observe", "api", "on")
        call = background(c.send, c.agent()[1] if CONTROL else None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        status = c.cli("suspend", "--service", "api", "--reason", "a test", "--wait", "4s").returncode
        wait_for(lambda: states() == ["acknowledged"], 30, "the suspension is never listed as acknowledged")
        listed.set()
        call.join()
        when = "after" if late[0] else "before"
        return late[0], f"suspend exited {status}; the call got {call.result} {when} the list said acknowledged"


run(main)
