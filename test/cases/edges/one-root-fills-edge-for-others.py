# mark: by-hand
"""Through an edge, one root's flood gets another root's single calls refused. At the nodes it does not.

The flood has 400 commits of 256 KiB under way, which is within one root's limit. With --control both agents call the nodes.
"""

import json
import subprocess

import rig


def case():
    with rig.Cluster("--services", "tickets", "--partitions", "1") as cluster:
        tokens = [cluster.carrier(root, ["tickets"])["token"] for root in ("loud", "quiet")]
        url = (cluster.authority if rig.CONTROL else cluster.edges)[0]["url"]
        argv = [cluster.build("tworoots.go"), url, *tokens, "400", "256"]
        answers = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=True, timeout=60).stdout)
        calls = sum(answers.values())
        refused = calls - answers.pop("<nil>", 0)
        if calls < 20:
            raise rig.CannotTell(f"the quiet root made only {calls} calls")
        return refused > calls / 20, f"{refused} of the quiet root's {calls} calls were refused: {list(answers)}"


rig.main(case)
