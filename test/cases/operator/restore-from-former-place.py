"""An archive is moved while its old place is not mounted, so that gets no note. The cluster is restored from there.
The restore must refuse, or the old nodes must stop.
With --control the old place stays mounted, and the restore must refuse and name the new place."""

from site_lab import *


def scene(control):
    with tempfile.TemporaryDirectory() as folder:
        first, second = folder + "/first", folder + "/second"
        with Site([{"name": "payments", "handler": "payments", "partitions": 1}], archive={"location": first}) as s:
            job, trust = s.carrier("run", ["payments"]), s.out + "/trust.json"
            if not until(lambda: s.cli("archive", "check", first, "--trust", trust)[0] == 0, 60):
                raise Broken("the archive is not sound")
            subprocess.run(["cp", "-r", first, second])
            s.must("archive", "set", second, "--dir", s.out)
            if not control:
                os.rename(first, first + ".away")
            for name in s.names():
                s.install(name, ["node.json", "keys.json"])
                s.restart(name)
            if not until(lambda: s.cli("archive", "check", second, "--trust", trust)[0] == 0, 90):
                raise Broken("the move does not end")
            until(lambda: os.path.exists(first + "/generation-1/_moves/left.json"), 60 if control else 5)
            if not control:
                os.rename(first + ".away", first)
            description = s.dir + "/description.json"
            code, text = s.cli("init", description, "--out", s.dir + "/new", "--restore-from", first, "--trust", trust)
            if code == 1 and f"the archive was moved to {second}, and got later history there" in text:
                return False, f"the restore refused: {text}"
            if code != 0:
                raise Broken(f"the restore failed for another reason, with the status {code}: {text}")
            if control:
                return True, "the restore was not refused, though the old place stayed mounted"
            until(lambda: all(p.poll() is not None for p in s.running.values()), 15)
            alive = sum(p.poll() is None for p in s.running.values())
            body = {"token": job["token"], "key": "k", "payload": b64(b'{"to":"a","cents":1}')}
            answer = s.call("payments", "Sink/Commit", body, seconds=3).reason or "committed"
            return answer == "committed", f"{alive} old nodes run after the restore, and an old token got: {answer}"


main(scene)
