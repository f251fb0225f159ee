# mark: fixed
"""In observe mode, the API works for up to 15 s on a request without a token, and its service is suspended.
ListServiceSuspensions must not say "acknowledged" before a person has confirmed that request's end.
--control sends it with a token."""

import json
import threading

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, fetch, need, run

arrived, listed = threading.Event(), threading.Event()


def handle(r):
    arrived.set()
    listed.wait(15)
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
        state, during = suspend(c, wait="30s"), states()
        listed.set()
        call.join()
        is_wrong, said = verdict(c, state)
        seen = during + states()
        return is_wrong or seen != ["forced", "acknowledged"], f"{said}; the list said {seen}"


run(main)
