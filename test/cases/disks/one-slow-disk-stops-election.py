# mark: by-hand
"""Each sync of one follower takes 500 ms (by strace), and the leader is killed. The other two must elect a leader and
serve, as they do with 0.6.0. With --control a sync takes 20 ms."""

import subprocess

from disks import *


def slow_down(c, name):
    delay = f"inject={SYNCS}:delay_enter={(20 if CONTROL else 500) * 1000}"
    fault = ["strace", "-qq", "-f", "-o", os.devnull, "-e", f"trace={SYNCS}", "-e", delay]
    atexit.register(subprocess.Popen([*fault, "-p", str(c.procs[name].pid)], stderr=subprocess.DEVNULL).kill)


shutil.which("strace") or give_up("there is no strace")
with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    time.sleep(3)
    leader = until(lambda: c.group().get("leader"), "no leader")
    slow_down(c, next(name for name in c.sinks if name != leader))
    time.sleep(4)
    c.receipt(token, "second")
    c.kill(leader)
    began = time.monotonic()
    reason = c.commit(token, "after", 30)[0]
    saw = f"{time.monotonic() - began:.1f} s after the leader's death, an effect is {reason or 'committed'}"
    saw += f", and the term is {max(int(r.get('term', 0)) for r in c.group()['replicas'])}"
    finish([saw] * bool(reason), saw)
