"""An archive is being moved, and one node has yet to be restarted. The cluster is restored from the old place.
The restore must refuse, or the old nodes must stop. With --control the archive is not moved."""

from site_lab import *


def scene(control):
    with tempfile.TemporaryDirectory() as folder:
        first, second = folder + "/first", folder + "/second"
        with Site([{"name": "payments", "handler": "payments", "partitions": 1}], archive={"location": first}) as s:
            job, trust = s.carrier("run", ["payments"]), s.out + "/trust.json"
            if not control:
                subprocess.run(["cp", "-r", first, second])
                s.must("archive", "set", second, "--dir", s.out)
                for name in s.names()[:-1]:
                    s.install(name, ["node.json", "keys.json"])
                    s.restart(name)
            description = s.dir + "/description.json"
            code, text = s.cli("init", description, "--out", s.dir + "/new", "--restore-from", first, "--trust", trust)
            if code != 0:
                return False, f"the restore refused: {text}"
            until(lambda: all(p.poll() is not None for p in s.running.values()), 15)
            alive = sum(p.poll() is None for p in s.running.values())
            body = {"token": job["token"], "key": "k", "payload": b64(b'{"to":"a","cents":1}')}
            answer = s.call("payments", "Sink/Commit", body, seconds=3).reason or "committed"
            return answer == "committed", f"{alive} old nodes run after the restore, and an old token got: {answer}"


main(scene)
