# mark: by-hand
"""One protected API stops answering, and the edge then takes no new connection, for any service or for a revoke.

Agents call that API through the edge 150 times a second, and hang up after 1 s. The edge may have 4,096 open files.
Twice a second, a new caller commits at another service, or revokes a root, with a timeout of 3 s.
Exit 1: most of those from 25 s on get no answer. --control: the API answers.
"""

import threading

import hung
from rig import CONTROL, Cluster, run

FILES = 4096


def main():
    with hung.upstream(answers=CONTROL) as url:
        with Cluster("--services", "tickets", "--protect", "crm=" + url, before=hung.limit_files(FILES)) as c:
            token = c.spawn(c.root("other"), ["a"])[0]["token"]
            for second in range(25, 45):
                c.root(f"doomed-{second}")
            most, reasons, callers = [0], [], []

            def ask(method, body):
                reasons.append(c.once(method, body, url=c.edge, timeout=3)[0])

            def watch(second):
                most[0] = max(most[0], hung.open_files(c.edges[0]))
                if 25 <= second < 45:
                    for call in (
                        ("Sink/Commit", {"token": token, "key": f"k{second}", "payload": "eA=="}),
                        ("Authority/Revoke", {"roots": [{"root": f"doomed-{second}", "epoch": 1}], "reason": "test"}),
                    ):
                        callers.append(threading.Thread(target=ask, args=call))
                        callers[-1].start()

            print("the agents got", hung.call(c, [c.edge], 150, 48, watch))
            for caller in callers:
                caller.join()
    failed = sum(reason is not None for reason in reasons)
    saw = f"the edge had up to {most[0]} of {FILES} open files; {failed} of {len(reasons)} other calls failed {set(reasons)}"
    return int(failed > len(reasons) / 2), saw


run(main)
