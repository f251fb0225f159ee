# mark: sometimes
"""Each sync of every sink takes 450 ms (by strace). The leader gets SIGTERM while agents call through another sink.
No call may end as OUTCOME_UNKNOWN. With --control a sync takes 20 ms."""

import subprocess
import threading
from collections import Counter

from disks import *


def slow_down(c, name):
    delay = f"inject={SYNCS}:delay_enter={(20 if CONTROL else 450) * 1000}"
    fault = ["strace", "-qq", "-f", "-o", os.devnull, "-e", f"trace={SYNCS}", "-e", delay]
    atexit.register(subprocess.Popen([*fault, "-p", str(c.procs[name].pid)], stderr=subprocess.DEVNULL).kill)


shutil.which("strace") or give_up("there is no strace")
with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    time.sleep(3)
    for name in c.sinks:
        slow_down(c, name)
    time.sleep(8)
    leader = until(lambda: c.group().get("leader"), "no leader")
    url, reasons, done = next(c.node[n]["url"] for n in c.sinks if n != leader), [], threading.Event()

    def call():
        while not done.wait(0.05):
            body = {"token": token, "key": os.urandom(8).hex(), "payload": "eA=="}
            reasons.append(c.once(url, "Sink/Commit", body, 20)[0] or "committed")

    callers = [threading.Thread(target=call, daemon=True) for _ in range(8)]
    for caller in callers:
        caller.start()
        time.sleep(0.7)
    "committed" in reasons or give_up("no effect was committed")
    "OUTCOME_UNKNOWN" in reasons and give_up("an outcome was unknown before the stop")
    c.stop(leader) == [0] or give_up("the leader did not stop cleanly")
    done.set()
    [caller.join() for caller in callers]
    saw = f"the calls ended as {dict(Counter(reasons))}"
    finish([saw] * ("OUTCOME_UNKNOWN" in reasons), saw)
