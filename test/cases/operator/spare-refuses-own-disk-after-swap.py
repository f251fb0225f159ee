"""A sink is added and has no replica yet. Its volume and an authority node's are swapped for one start, and then put
right. The sink must start on its own disk. With --control nothing is swapped."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}], shards=1) as s:
        s.must("node", "add", "sink-3", "--like", "sink-2", "--host", s.host(5))
        s.install("sink-3", bootstrap=True)
        s.start("sink-3")
        s.healthy()
        pair = "authority-0", "sink-3"
        a, b = (os.path.join(s.dir, "data", name) for name in pair)
        for _ in range(2):
            for name in pair:
                s.stop(name)
            if not control:
                for old, new in (a, a + "~"), (b, a), (a + "~", b):
                    os.rename(old, new)
            for name in pair:
                s.start(name)
            time.sleep(5)
            s.say({name: s.running[name].poll() for name in pair})
        if s.running["sink-3"].poll() is None:
            return False, "sink-3 runs on its own disk"
        with open(s.log("sink-3")) as f:
            return True, "sink-3 refuses its own disk: " + f.readlines()[-1].strip()


main(scene)
