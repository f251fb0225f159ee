"""The signing keys are rotated to the end, and the old ones are removed from trust.json, as the manual says to do after
a leak. No root has ended, and a restore with that file works. `archive check` with it must find the archive sound.
With --control the old keys stay in the file."""

from site_lab import *


def scene(control):
    with tempfile.TemporaryDirectory() as folder:
        store = folder + "/archive"
        with Site([{"name": "payments", "handler": "payments", "partitions": 1}], archive={"location": store}) as s:
            body = {"token": s.carrier("run", ["payments"])["token"], "payload": b64(b'{"to":"a","cents":1}')}
            s.ok("payments", "Sink/Commit", {**body, "key": "first"})
            for step in "add", "use", "retire":
                s.rotate("signing", step)
            time.sleep(10)
            with open(s.out + "/trust.json") as f:
                trust = json.load(f)
            if not control:
                trust["keys"] = [key for key in trust["keys"] if not key["id"].endswith("-1")]
            with open(folder + "/trust.json", "w") as f:
                json.dump(trust, f)
            code, text = s.cli("archive", "check", store, "--trust", folder + "/trust.json")
            s.say(text[:900], "\n...\n", text[-500:])
            flags = ["--out", s.dir + "/new", "--restore-from", store, "--trust", folder + "/trust.json"]
            restored = s.cli("init", s.dir + "/description.json", *flags)[0]
            return code != 0, f"archive check exits {code}, and the restore exits {restored}"


main(scene)
