"""Two copies of the working directory each take `rotate token add`. The nodes get the first's keys, and then the second
takes `use`. It must be refused, or new tokens must work during its restarts. With --control there is one directory."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}]) as s:
        second = s.out if control else shutil.copytree(s.out, s.dir + "/copy")
        there = {"ROOTFENCE_CLUSTER": second + "/cluster.json"}
        if s.cli("rotate", "token", "add", env=there)[0] != 0:
            raise Broken("the first step failed")
        s.rotate("token", "add")
        code, text = s.show("rotate", "token", "use", env=there)
        if code != 0:
            return False, f"it refused: {text}"

        s.out = second
        for name in (name for name in s.names() if name.startswith("authority")):
            s.install(name, ["keys.json"])
            s.restart(name)
        body = {"token": s.carrier("run", ["payments"])["token"], "payload": b64(b'{"to":"a","cents":1}')}
        answer = s.call("payments", "Sink/Commit", {**body, "key": "k"})
        line = f"halfway through the rolling restart, a new carrier got: {answer.reason or 'committed'}"
        return answer.reason == "UNAUTHENTICATED", line


main(scene)
