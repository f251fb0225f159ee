# mark: by-hand
"""A paused edge passes on an operator's old call when it wakes, and so undoes a later change that had succeeded.

One Go client with two edges makes a change and then takes it back. Both calls succeed, one after the other.
The edge that the client was using is paused meanwhile. With --control it is not.
"""

import time

import rig

ROUNDS = 3 if rig.CONTROL else 50


def case():
    api = rig.Upstream()
    with rig.Cluster("--edges", "2", "--protect", "crm=" + api.url) as cluster:
        operator = rig.Operator(cluster, [edge["url"] for edge in cluster.edges])

        def trust():
            made = {"name": "ci", "issuer": api.url, "audience": "fence", "subjects": ["job"], "roles": ["operator"]}
            operator.must("SetTrust", {"trust": made})
            operator.must("RemoveTrust", {"name": "ci"})

        def is_trusted():
            return bool(cluster.must("Cluster/ListTrusts", {})["trusts"])

        def declare():
            operator.must("Declare", {"service": "crm", "declarations": {"finishedWithinMs": 1000}})
            operator.must("Declare", {"service": "crm", "declarations": {}})

        def is_declared():
            service = cluster.must("Cluster/GetMap", {})["map"]["services"][0]
            return bool(service.get("declarations", {}).get("finishedWithinMs"))

        def observe():
            operator.must("Observe", {"service": "crm", "on": True})
            off = {"service": "crm", "on": False}
            rig.wait_for(lambda: operator.must("Observe", off)["state"] == "off", 30, "the mode did not end")

        def passes_without_token():
            if cluster.must("Cluster/Observe", {"service": "crm"})["state"] != "off":
                time.sleep(3)
            rig.request(cluster.of("crm")[0]["proxyUrl"], "POST", "/no-token", b"{}")
            return any(path == "/no-token" for _, path, _ in api.seen)

        seen = []
        for change, stands, text in (
            (trust, is_trusted, "a removed trust with the role operator came back"),
            (declare, is_declared, "a withdrawn declaration came back"),
            (observe, passes_without_token, "a POST without a token reached the API after observe mode was off"),
        ):
            end = time.monotonic() + 50
            for turn in range(1, ROUNDS + 1):
                name = operator.must("GetMap", {})["edge"]
                edge = next(e for e in cluster.edges if e["name"] == name)
                if not rig.CONTROL:
                    cluster.pause(edge)
                change()
                if stands():
                    raise rig.CannotTell("the change was not taken back")
                cluster.resume(edge)
                time.sleep(0.4)
                if stands():
                    seen.append(f"{text} (round {turn})")
                    break
                if time.monotonic() > end:
                    break
        return bool(seen), "; ".join(seen) or "every change that was taken back stayed so"


rig.main(case)
