# mark: open
"""`service add --shared` is interrupted while a sink is down, and then given up. --control lets it finish first."""

import pathlib

from rig import CONTROL, Api, Cluster, run, wait_for

ADD = ("service", "add", "wiki", "--shared", "--external")


def main():
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        down = c.sinks[-1]
        c.stop(down)
        adding = c.launch([c.program, *ADD, "--cluster", c.file])
        wait_for(lambda: '"wiki"' in pathlib.Path(down["config"]).read_text(), 60, "the command wrote no node.json")
        adding.terminate()
        adding.wait()
        c.start(down)
        if CONTROL:
            wait_for(lambda: c.cli(*ADD).returncode == 0, 60, "the service was not added")
        removal = c.cli("service", "remove", "wiki")
        return removal.returncode != 0, f"service remove said: {removal.said.strip()}"


run(main)
