"""The authority's machines change their addresses. `set-address --offline` is run in a copy of the working directory
from before a rotation. It must refuse, or the newer keys must stay. With --control it is run in the current one."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}]) as s:
        copy = shutil.copytree(s.out, s.dir + "/copy")
        for step in ("add", "use"):
            s.rotate("token", step)
        token = s.ok("authority", "Authority/CreateRoot", {"root": "run", "services": ["payments"]})["token"]
        for name in s.names():
            s.stop(name)

        s.out = s.out if control else copy
        s.file = s.out + "/cluster.json"
        moves = [("node", "set-address", f"authority-{i}", "--host", s.host(3 + i)) for i in range(3)]
        for move in moves:
            code, text = s.cli(*move, "--offline")
            if code != 0:
                return False, f"it refused: {text}"
        s.reload()
        for name in s.names():
            s.install(name, ["node.json", "keys.json"])  # Its help says to copy every node's files.
            s.start(name)
        for move in moves:
            until(lambda move=move: s.cli(*move)[0] == 0, 30, 1)
        until(lambda: not s.problems(), 20, 0.5)
        spec = {"name": "worker", "kind": "job", "services": ["payments"]}
        answer = s.call("authority", "Authority/Spawn", {"token": token, "carriers": [spec]})
        line = f"status: {s.problems() or 'healthy'}; a live root's spawn got: {answer.reason or 'a carrier'}"
        return answer.reason == "UNAUTHENTICATED", line


main(scene)
