# mark: fixed
"""`kubernetes keep` runs as the chart runs it, against a stand-in for the API server, and the nodes read their files
from its Secrets. The directory's Secret is lost, and is put back from a backup that is one rotation old, as the
keeper's message says to do. The Pods then restart. --control takes the backup after the rotation."""

import base64
import copy
import json
import os
import shutil
import ssl
import threading
import time
import uuid

from deployed import CONTROL, Api, Cluster, need, run, wait_for

secrets, lock = {}, threading.Lock()


def api_server(request):
    sent = json.loads(request.body or "{}")
    name = sent["metadata"]["name"] if sent else request.path.rsplit("/", 1)[1]
    with lock:
        if request.command == "POST":
            if name in secrets:
                return request.reply(409, {"reason": "AlreadyExists"})
            secrets[name] = {"metadata": {"name": name, "uid": uuid.uuid4().hex}, "data": {}}
        if name not in secrets:
            return request.reply(404, {"reason": "NotFound"})
        if sent:
            data = {**secrets[name]["data"], **sent["data"]}
            secrets[name]["data"] = {key: value for key, value in data.items() if value is not None}
            secrets[name]["metadata"]["resourceVersion"] = str(time.monotonic_ns())
        request.reply(200, secrets[name])


def main():
    c = Cluster([{"name": "tickets", "handler": "tickets"}], edges=0, dataDir="$DIR/data")
    try:
        return play(c)
    finally:
        c.__exit__()


def play(c):
    description = c.save("description.json", json.dumps(c.description).replace("$DIR", c.dir))
    c.must_run("init", description, "--out", c.dir + "/other")  # Only for the stand-in's certificate.
    with open(c.dir + "/other/nodes/sink-0/keys.json") as f:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(c.save("identity.pem", "".join(json.load(f)["identity"].values())))
    shutil.copy(c.dir + "/other/ca.pem", c.dir + "/ca.crt")
    c.save("namespace", "fence"), c.save("token", "none")
    flags = ["--apiserver", Api(api_server, tls).url, "--release", "fence", "--account", c.dir]

    def new_keeper_pod():
        if c.up("keeper"):
            c.stop("keeper")
        shutil.rmtree(c.out, ignore_errors=True)
        c.launch("keeper", [c.program, "kubernetes", "keep", "--description", description, "--dir", c.out, *flags])
        time.sleep(3)

    def mount():
        """What the kubelet does. Returns the revision of the keys that the Pods get."""
        time.sleep(1.5)
        for key, value in {**secrets["fence-authority"]["data"], **secrets["fence-sink"]["data"]}.items():
            pod, file = key.split(".", 1)
            os.makedirs(f"{c.dir}/mounts/{pod}", exist_ok=True)
            c.save(f"mounts/{pod}/{file}", base64.b64decode(value).decode())
            c.node[pod]["config"] = f"{c.dir}/mounts/{pod}/node.json"
        with open(c.dir + "/mounts/authority-0/keys.json") as f:
            return json.load(f)["revision"]

    new_keeper_pod()
    wait_for(lambda: {"fence-authority", "fence-sink"} <= set(secrets), 20, "the keeper made no Secrets")
    c.reload()
    mount()
    os.mkdir(c.dir + "/data")
    for name in c.names:
        c.launch(name, [c.program, "kubernetes", "bootstrap", "--config", c.node[name]["config"], *flags])
    for name in c.names:
        need(c.procs[name].wait(30) == 0, "a node did not bootstrap: " + c.log(name))
    c.start(*c.names)
    c.healthy()
    wait_for(lambda: "fence-attester" in secrets, 30, "the keeper made no key for the attester")

    backup = copy.deepcopy(secrets["fence-directory"])
    for step in ("add", "use"):
        c.must_run("rotate", "token", step)
        before = mount()
        c.restart(*c.names)
    if CONTROL:
        backup = copy.deepcopy(secrets["fence-directory"])
    token = c.carrier("run", "tickets")
    need(c.commit("tickets", token, "k")[0] is None, "no effect")
    shutil.copy(c.out + "/ca.pem", c.dir)

    c.stop("keeper")
    del secrets["fence-directory"]
    new_keeper_pod()
    need("restore it from your backup" in c.log("keeper"), "the keeper did not ask for the backup")
    secrets["fence-directory"] = backup
    new_keeper_pod()
    after = mount()

    os.makedirs(c.out, exist_ok=True)
    shutil.copy(c.dir + "/ca.pem", c.out)
    c.stop(*c.names)
    c.start(*c.names)
    c.ready(*c.names)
    time.sleep(1)
    ended = [name for name in c.names if not c.up(name)]
    reason = c.commit("tickets", token, "k", seconds=1 if ended else 15)[0]
    said = [c.log(name).strip().splitlines()[-1].replace(c.dir, "")[:150] for name in ended[:1]]
    return bool(ended) or reason is not None, (
        f"the nodes' Secrets went from revision {before} to {after}; {len(ended)} of {len(c.names)} nodes refuse "
        f"to start {said}; a replay got {reason or 'its receipt'}"
    )


run(main)
