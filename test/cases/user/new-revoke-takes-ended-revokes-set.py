# mark: fixed
"""A revoke that once ended as pending makes a later one of the same root exit 0, and stop nothing.

In the control the first revoke has no call to wait for.
"""

import time

from rig import CONTROL, main, need

REVOKE = ("revoke", "run-1", "--reason", "runaway", "--yes", "--wait", "3s")


def case(f):
    status = 201 if CONTROL else 500
    need(f.post(f.spawn(f.root("run-1"), "buyer"), "order", status) == status, "the API's answer did not arrive")
    need(f.run(*REVOKE).returncode == (0 if CONTROL else 3), "the first revoke ended otherwise than planned")
    if not CONTROL:
        attempt = f.must("permit", "list", "--due").splitlines()[1].split()[0]
        f.must("permit", "settle", attempt, "--outcome", "committed", "--note", "the API has it")
    deadline = time.monotonic() + 30
    while f.run("revocation", "run-1").returncode != 0:
        need(time.monotonic() < deadline, "the first revoke was never acknowledged")
        time.sleep(0.3)

    buyer = f.spawn(f.must("root", "reauthorize", "run-1", "--after-epoch", "1"), "buyer")
    need(f.post(buyer, "before") == 201, "the new epoch cannot act")
    again = f.run(*REVOKE)
    print(again.stdout)
    after = f.post(buyer, "after")
    return again.returncode == 0 and after == 201, (
        f"`revoke run-1` exited {again.returncode}, and the next order of run-1's agent got {after}"
    )


main(case)
