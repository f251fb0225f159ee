# mark: fixed
"""A Go client that reaches a shared sink only at a URL of cluster.json gets FORBIDDEN for good commits.

It happens to the calls that share a batch with another service's. With --control the services are called in turn.
"""

import json
import subprocess

import rig


def case():
    with rig.Cluster("--edges", "0", "--services", "tickets,mail") as cluster:
        token = cluster.carrier("run", ["tickets", "mail"])["token"]
        urls = [node["url"] for node in cluster.nodes]
        argv = [cluster.build("twoservices.go"), token, "apart" if rig.CONTROL else "together", *urls]
        answers = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=True, timeout=90).stdout)
        wrong = {text: n for text, n in answers.items() if text != "OK" and text.split(":")[0] not in rig.RETRYABLE}
        if not wrong and answers.get("OK") != 400:
            raise rig.CannotTell(answers)
        return bool(wrong), f"{sum(wrong.values())} of 400 good commits got a final refusal: {list(wrong)}"


rig.main(case)
