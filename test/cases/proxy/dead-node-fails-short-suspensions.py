# mark: fixed
"""A node is dead, and a service in observe mode is suspended with a short wait. The command says to repeat it, so one
of ten tries must get the final answer, which is FORCED. --control kills no node."""

import signal

from observed import suspend
from rig import CONTROL, Api, Cluster, run


def main():
    with Cluster(Api(lambda r: r.reply(201)).url) as c:
        c.must("service", "observe", "api", "on")
        if not CONTROL:
            c.stop(c.sinks[0], signal.SIGKILL)
        for tries in range(1, 11):
            if (state := suspend(c, wait="400ms")) != "pending":
                return state != "forced", f"try {tries} was {state}"
        return True, "all ten tries were pending"


run(main)
