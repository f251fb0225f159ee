"""The cluster is lost as soon as `rotate signing retire` has passed, before its next restore point. A restore must
do without the old keys. With --control the cluster is lost 20 s later."""

from site_lab import *


def scene(control):
    with tempfile.TemporaryDirectory() as folder:
        store = folder + "/archive"
        with Site([{"name": "payments", "handler": "payments", "partitions": 1}], archive={"location": store}) as s:
            s.carrier("run", ["payments"])
            s.rotate("signing", "add")
            time.sleep(6)
            s.must("rotate", "signing", "use")
            for name in s.names():
                s.install(name, ["keys.json"])
                s.restart(name)
            if not until(lambda: s.cli("rotate", "signing", "retire")[0] == 0, 60, 0.05):
                raise Broken("retire is refused")
            if control:
                time.sleep(20)
            for name in s.names():
                s.kill(name)
            with open(s.out + "/trust.json") as f:
                trust = json.load(f)
            trust["keys"] = [key for key in trust["keys"] if not key["id"].endswith("-1")]
            with open(folder + "/trust.json", "w") as f:
                json.dump(trust, f)
            flags = ["--out", s.dir + "/new", "--restore-from", store, "--trust", folder + "/trust.json"]
            code, text = s.cli("init", s.dir + "/description.json", *flags, "--older-point")
            return code != 0, f"retire passed, and the restore without the old keys exits {code}: {text[:300]}"


main(scene)
