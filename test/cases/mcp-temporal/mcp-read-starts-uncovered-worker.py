"""A server's startup worker is waited for also if the root's first call is declared to have no effects.

The declaration is true: the tool only reads. The root is suspended, or with --revoke revoked while the server starts.
--control leaves the declaration out.
"""

import sys
import threading
import time

from helperrig import start, stop
from rig import CONTROL, main, wait_for

REVOKE = "--revoke" in sys.argv


def body(rig):
    agent = start(rig)(rig.spawn(rig.root("run"), "a")["token"])
    if not CONTROL:
        rig.cli("service", "declare", "tools", "--no-effects", "tool:read")
    rig.save("effects.worker", "6" if REVOKE else "0.1")
    threading.Thread(target=agent.call, args=("read",), daemon=True).start()
    wait_for(rig.effects, 10, "the worker did not start")
    time.sleep(1)
    return stop(rig, "revoke" if REVOKE else "suspend")


main(body)
