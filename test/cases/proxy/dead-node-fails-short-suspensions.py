# mark: fixed
"""A node is dead, and a service in observe mode is suspended with a short wait. The command says to repeat it, so one
of ten tries must succeed. --control kills no node."""

import signal

from rig import CONTROL, Api, Cluster, need, run


def main():
    with Cluster(Api(lambda r: r.reply(201)).url) as c:
        c.must("service", "observe", "api", "on")
        if not CONTROL:
            c.stop(c.sinks[0], signal.SIGKILL)
        for tries in range(1, 11):
            done = c.cli("suspend", "--service", "api", "--reason", "a test", "--wait", "400ms")
            need(done.returncode in (0, 3), done.said)
            if done.returncode == 0:
                return False, f"try {tries} succeeded"
        return True, "all ten tries exited 3"


run(main)
