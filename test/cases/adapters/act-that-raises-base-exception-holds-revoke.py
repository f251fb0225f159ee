# mark: fixed
"""A Python act is ended by a timeout that is no Exception, as gevent's is, and its worker lives on. The service has declared
--finished-within 2s, so the revoke must end. The control's timeout is an Exception."""

from rig import main, until, wait

DRIVER = """
import time
from shared import *

class Timeout(Exception if CONTROL else BaseException):
    pass

def act(attempt):
    report("acting")
    raise Timeout()

guard = Client(env["NODE"], key=env["KEY"]).guard("billing", lock_file="worker.lock")
try:
    with runs.run(env["TOKEN"], "run", services=["billing"]):
        current().use(lambda token: guard.run(token, "charge", "", act))
except (Timeout, Error):
    report("timed out")
time.sleep(100)
"""


def play(rig):
    rig.python(DRIVER, TOKEN=rig.root("a"), KEY=rig.file["operatorKey"])
    until("the act ended", lambda: rig.events == ["acting", "timed out"])
    rig.call("Revoke", roots=[{"root": "a", "epoch": 1}], reason="a test", waitMs=1)
    acknowledged = wait(lambda: rig.call("GetRoot", root="a", epoch=1)["revocation"]["acknowledged"], 40)
    return not acknowledged, f"the revoke was {'acknowledged' if acknowledged else 'still pending after 40 s'}"


main(play)
