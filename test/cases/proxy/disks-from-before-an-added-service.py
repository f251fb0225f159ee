# mark: by-hand
"""All the sinks get disks that were copied just before `service add --shared`, and start while the authority is
paused. An effect that the archive has is then sent again. --control copies the disks just after the addition."""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import time

from rig import CONTROL, Api, Cluster, background, fetch, run, wait_for


def signal_all(nodes, how):
    for node in nodes:
        os.kill(node["pid"], how)


def main():
    api = Api(lambda r: r.reply(200))
    with Cluster(api.url, "--partitions", "1", "--archive", "$DIR/archive", "--archive-after", "2s") as c:

        def await_upload(partition):
            def uploads():
                return {path for path in pathlib.Path(c.dir).glob(f"archive/**/*{partition}/**/*") if path.is_file()}

            before = uploads()
            wait_for(lambda: uploads() - before, 30, f"{partition} uploaded nothing")
            time.sleep(0.7)

        def add():
            c.must("service", "add", "wiki", "--shared", "--handler", "generic")

        if CONTROL:
            add()
        await_upload("api.0")  # Its next batch would reveal the rollback.
        signal_all(c.sinks, signal.SIGSTOP)
        for node in c.sinks:
            subprocess.run(["cp", "-a", "--sparse=always", node["dataDir"], node["dataDir"] + ".old"], check=True)
        signal_all(c.sinks, signal.SIGCONT)
        if not CONTROL:
            add()
        parent = c.must("root", "create", "run", "--service", "wiki")
        token = c.must("spawn", "agent", "--service", "wiki", "--token", parent)

        commits = []

        def write(node):
            headers = {"Content-Type": "application/json", "Rootfence-Service": "wiki"}
            effect = json.dumps({"token": token, "key": "k"})
            got = fetch(node["url"], "POST", "/rootfence.v1.Sink/Commit", effect, headers, timeout=3)
            if got.status == 200 and not json.loads(got.body).get("replayed"):
                commits.append(got)
            return got.status == 200

        def keep_writing(node, until):
            while time.monotonic() < until and not write(node):
                time.sleep(0.001)

        wait_for(lambda: write(c.sinks[0]), 30, "the first write failed")
        await_upload("wiki.0")
        for node in c.sinks:
            c.stop(node, signal.SIGKILL)
        authority = [n for n in c.nodes if n["role"] == "authority"]
        signal_all(authority, signal.SIGSTOP)
        for node in c.sinks:
            shutil.rmtree(node["dataDir"])
            os.rename(node["dataDir"] + ".old", node["dataDir"])
            c.start(node, wait=False)
        time.sleep(4)
        signal_all(authority, signal.SIGCONT)
        for writer in [background(keep_writing, node, time.monotonic() + 6) for node in c.sinks]:
            writer.join()
        return len(commits) > 1, f"commits of the one key: {len(commits)}"


run(main)
