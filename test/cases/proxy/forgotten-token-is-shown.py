"""Of a service's three nodes, one misses an OAuth token, one loses its disk, and the one that sent it stops.

No partition can then admit a call, so the service is in observe mode. --control leaves the disk alone.
"""

import json
import os
import shutil
import signal
import uuid

from rig import CONTROL, Api, Cluster, need, run, wait_for

issued, ended, used = [], [], []


def handle(r):
    token = r.headers.get("Authorization", "").removeprefix("Bearer ")
    if r.path == "/token":
        issued.append(token := uuid.uuid4().hex)
        r.reply(200, {"access_token": token, "expires_in": 3600}, {"Content-Type": "application/json"})
    elif token in ended:
        r.reply(401)
    else:
        used.append(token)
        r.reply(200, {"callers": used})


def main():
    api = Api(handle)
    oauth = f"oauth_token_url = {api.url}/token\noauth_client_id = shop\noauth_client_secret = the-clients-password\n"
    with Cluster(api.url, "--edges", "0", credential=oauth) as c:
        sender, absent, emptied = c.sinks
        _, agent = c.agent()
        c.must("service", "observe", "api", "on")

        def read(node, token=None):
            def answer():
                got = c.send(token, "GET", "/log", node=c.sinks.index(node))
                return got.status == 200 and got.body.decode()

            return wait_for(answer, 60, node["name"] + " gives no answer")

        read(sender, agent)
        c.stop(absent)
        ended.extend(issued)
        read(sender, agent)
        missed = used[-1]
        need(missed in issued and missed not in ended, "the sender has used no new token")
        c.stop(sender, signal.SIGKILL)
        c.stop(emptied, signal.SIGKILL)
        if not CONTROL:
            with open(emptied["config"]) as f:
                data = os.path.join(os.path.dirname(emptied["config"]), json.load(f)["dataDir"])
            shutil.rmtree(data)
            os.mkdir(data)
        c.start(emptied, wait=False)
        c.start(absent, wait=False)
        got = read(absent)
        return missed in got, f"the caller got {got}"


run(main)
