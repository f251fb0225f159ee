# mark: fixed
"""The service vault is taken from the shared edge, and gets a key with the role edge:vault. That key reads the shared
edge's holder from a permit of its own service, and polls under that holder while the service api's secret is rotated.
--control polls under a holder of its own.
"""

import base64
import json
import secrets
import time

from proxyrig import CONTROL, SECRET, Api, Cluster, background, fetch, need, run, wait_for


def main():
    api, vault = Api(lambda r: r.reply(200)), Api(lambda r: r.reply(500))
    with Cluster(api.url, "--protect", "vault=" + vault.url) as c:
        parent = c.must("root", "create", "run", "--service", "vault")
        token = c.must("spawn", "agent", "--service", "vault", "--token", parent)
        need(c.send(token, "POST", "/x", "k", b"{}", {"Host": "vault.localhost"}, node=3).status == 500, "no call")
        key = c.must("key", "create", "vault-edge", "--role", "edge:vault")
        time.sleep(2)

        def call(node, method, body):
            headers = {
                "Content-Type": "application/json",
                "Authorization": "Bearer " + key,
                "Rootfence-Service": "vault",
            }
            got = fetch(node["url"], "POST", "/rootfence." + method, json.dumps(body), headers)
            return got.reason, json.loads(got.body) if got.status == 200 else {}

        told = call(c.sinks[0], "internal.v1.Proxies/Tell", {"note": {"service": "api"}})[0]
        need(told == "FORBIDDEN", f"the key's plain request for api's secrets got {told}")
        own = next(n for n in c.nodes if n.get("service") == "vault")
        why, listed = call(own, "v1.Sink/ListPermits", {})
        need(listed.get("permits"), f"the key lists no permit of its own service: {why}")
        holder = "its-own." if CONTROL else listed["permits"][0]["holder"].split(".")[0] + "."
        poll, made, notes = {"edge": {"holder": holder, "name": "vault-edge"}}, [SECRET], []

        def attend(node, digest):
            briefing = call(node, "internal.v1.Proxies/Attend", {**poll, "offersDigest": digest})[1]
            notes.extend(base64.b64decode((q.get("note") or {}).get("text", "")) for q in briefing.get("questions", []))
            return briefing.get("offersDigest", "")

        digests = [attend(node, "") for node in c.sinks]
        for turn in range(1, 13):
            polls = [background(attend, node, digest) for node, digest in zip(c.sinks, digests) for _ in range(4)]
            time.sleep(0.8)
            made.append("key-" + secrets.token_hex(12))
            c.save("credential", f"Authorization: Bearer {made[-1]}\n")
            wait_for(lambda: not any(p.is_alive() for p in polls), 10, "a poll did not end")
            if got := [s for s in made if any(s.encode() in note for note in notes)]:
                return True, (
                    f"at rotation {turn}, the key edge:vault was given {len(got)} secrets of the service api, "
                    f"with the present one: {made[-1] in got}"
                )
            time.sleep(0.3)
        return False, f"in 12 rotations, the key edge:vault was given {len(notes)} notes, and no secret of api"


run(main)
