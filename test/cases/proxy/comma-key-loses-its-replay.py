# mark: fixed
"""No fault. An agent's keys are coordinates, and "3,3" commits under 0.6.0. It is repeated after the upgrade.
--control uses "3,4"."""

import os

from rig import CONTROL, Api, Cluster, need, run


def main():
    c = Cluster(Api(lambda r: r.reply(201, {})).url)
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        call = c.agent()[1], "POST", "/tiles", "3,4" if CONTROL else "3,3", b"{}"
        need(c.send(*call).status == 201, "the old release refused the write")
        c.upgrade_from_below_version_7(new)
        got = c.send(*call)
        need(got.status in (201, 400), f"the repeat got {got}")
        return not got.replayed, f"the repeat of a committed write got {got}"


run(main)
