# mark: fixed
"""`kubernetes attest` runs as the chart runs it, against a stand-in for the API server. The CA is rotated as
docs/kubernetes.md says, which restarts only the nodes and the edges. An edge's Pod then dies with a call under way,
and the call's root is revoked. --control makes the same restarts with no rotation."""

import json
import os
import queue
import shutil
import ssl
import time

from deployed import CONTROL, Api, Cluster, background, need, run, wait_for

exits = queue.Queue()


def api_server(request):
    if "watch=true" not in request.path:
        return request.reply(200, {"metadata": {"resourceVersion": "1"}, "items": []})
    try:
        uid = exits.get(timeout=5)
    except queue.Empty:
        return request.reply(200)
    kubelet = {"manager": "kubelet", "fieldsV1": {"f:status": {"f:phase": {}}}}
    pod = {
        "metadata": {"name": "fence-edge-0", "uid": uid, "resourceVersion": "2", "managedFields": [kubelet]},
        "spec": {"nodeName": "machine", "containers": [{}]},
        "status": {"phase": "Failed", "containerStatuses": [{"state": {"terminated": {"reason": "Error"}}}]},
    }
    request.reply(200, {"type": "MODIFIED", "object": pod})


def main():
    upstream = Api(lambda request: time.sleep(4) or request.reply(200))
    orders = {"name": "orders", "handler": "http", "upstream": upstream.url, "declarations": {"finishedWithinMs": 5000}}
    with Cluster([orders], edges=1) as c:
        with open(os.path.join(c.out, "edges", "edge-0", "keys.json")) as f:
            identity = c.save("identity.pem", "".join(json.load(f)["identity"].values()))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(identity)
        shutil.copy(os.path.join(c.out, "ca.pem"), os.path.join(c.dir, "ca.crt"))
        c.save("namespace", "fence"), c.save("token", "none")
        key = json.loads(c.must_run("key", "create", "kubernetes", "--role", "attester", "--json"))["secret"]
        flags = ["--apiserver", Api(api_server, tls).url, "--release", "fence", "--account", c.dir]
        c.launch(
            "attester",
            [c.program, "kubernetes", "attest", *flags],
            ROOTFENCE_CLUSTER=",".join(c.node[name]["url"] for name in c.authorities),
            ROOTFENCE_KEY=key,
            SSL_CERT_FILE=os.path.join(c.out, "ca.pem"),  # It stays current, as a mounted Secret does.
        )

        def lose_a_pod(root):
            token, seen = c.carrier(root, "orders"), len(upstream.seen)
            c.restart("edge-0", ROOTFENCE_CONTAINER="pod-of-" + root)
            background(c.proxy, "edge-0", "orders", token, "k")
            wait_for(lambda: len(upstream.seen) > seen, 15, "no call reached the upstream")
            c.kill("edge-0")
            exits.put("pod-of-" + root)
            shutil.rmtree(os.path.join(c.out, "data", "edge-0"))
            c.start("edge-0", ROOTFENCE_CONTAINER="pod-after-" + root)
            c.must_be_ready("edge-0")
            return c.revoke(root, seconds=45)[0]

        need(lose_a_pod("before") is None, "the first exit was not attested")
        for step in ("add", "use"):
            if not CONTROL:
                c.must_run("rotate", "tls", step)
            c.restart(*c.names, *c.edges)
        c.healthy()
        reason = lose_a_pod("after")
        last = c.log("attester").strip().splitlines()[-1]
        return (
            reason is not None,
            f"the revoke is {reason or 'acknowledged'}; the attester's log ends with: {last[-230:]}",
        )


run(main)
