# mark: by-hand
"""One protected API stops answering, and the sinks of all services run out of open files and exit.

Agents call the nodes' proxy ports 450 times a second, and hang up after 1 s, so a sink has about 150 callers at a time.
The nodes may have 4,096 open files, which is four times what docs/deploy.md asks for.
Exit 1: a sink has exited. --control: the API answers. FILES=20000 RATE=1300 tries a higher limit.
"""

import os

import hung
from rig import CONTROL, Bystanders, Cluster, run

FILES, RATE = int(os.environ.get("FILES", 4096)), int(os.environ.get("RATE", 450))


def main():
    with hung.upstream(answers=CONTROL) as url:
        with Cluster("--services", "tickets", "--protect", "crm=" + url, before=hung.limit_files(FILES)) as c:
            most, ended = [0], {}

            def watch(second):
                most[0] = max(most[0], *map(hung.open_files, c.sinks))
                for name, size in c.memory().items():
                    if size is None:
                        ended.setdefault(name, second)
                return len(ended) >= len(c.sinks)

            with Bystanders(c, roots=3):
                answers = hung.call(c, [n["proxyUrl"] for n in c.info["nodes"] if n.get("proxyUrl")], RATE, 75, watch)
            for name in ended:
                print(name, "said:", c.log(name).strip().splitlines()[-1][:70])
    saw = f"a sink had up to {most[0]} of {FILES} open files; the seconds at which processes exited: {ended}"
    print("the agents got", answers)
    return int(bool(ended)), saw


run(main)
