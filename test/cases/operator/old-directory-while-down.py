"""While the cluster is down, `archive set` is run in a copy of the working directory from before a rotation, and its
steps are followed. It must refuse, or the newer keys must stay. With --control it is run in the current directory."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}]) as s:
        copy = shutil.copytree(s.out, s.dir + "/copy")
        for step in ("add", "use"):
            s.rotate("token", step)
        body = {"token": s.carrier("run", ["payments"])["token"], "payload": b64(b'{"to":"a","cents":1}')}
        s.ok("payments", "Sink/Commit", {**body, "key": "first"})
        for name in s.names():
            s.stop(name)

        s.out = s.out if control else copy
        code, text = s.show("archive", "set", s.dir + "/archive", "--dir", s.out)
        if code != 0:
            return False, f"it refused: {text}"
        for name in s.names():
            s.install(name, ["node.json", "keys.json"])
            s.start(name)
        until(lambda: not s.problems(), 40, 0.5)
        answer = s.call("payments", "Sink/Commit", {**body, "key": "second"})
        line = f"status: {s.problems() or 'healthy'}; a live carrier got: {answer.reason or 'committed'}"
        return answer.reason == "UNAUTHENTICATED", line


main(scene)
