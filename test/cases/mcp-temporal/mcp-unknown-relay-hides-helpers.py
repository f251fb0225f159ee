"""No helper acts after the acknowledgement.

The gateway's command is a relay that it does not know by name, and a daemon runs the server. --control runs the server directly.
"""

import os
import subprocess
import sys

from helperrig import SERVER, stop
from rig import CONTROL, Agent, Trouble, main, wait_for

DAEMON = """
import os, socket, subprocess, sys
with socket.create_server(sys.argv[1] + ".new", family=socket.AF_UNIX) as listener:
    os.rename(sys.argv[1] + ".new", sys.argv[1])
    while True:
        with listener.accept()[0] as line:
            subprocess.Popen([sys.executable, sys.argv[2]], stdin=line, stdout=line)
"""
RELAY = """
import os, socket, sys, threading
line = socket.socket(socket.AF_UNIX)
line.connect(sys.argv[1])
def pump(source, target):
    while data := os.read(source, 65536):
        os.write(target, data)
    os._exit(0)
threading.Thread(target=pump, args=(line.fileno(), 1)).start()
pump(0, line.fileno())
"""


def scene(rig):
    rig.cluster("tools")
    command = [rig.save("server.py", SERVER)]
    if not CONTROL:
        rig.launch([sys.executable, rig.save("daemon.py", DAEMON), rig.path("socket"), *command])
        wait_for(lambda: os.path.exists(rig.path("socket")), 20, "the daemon does not listen")
        command = [rig.save("relay.py", RELAY), rig.path("socket")]
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, *command)
    Agent(gateway.url, rig.spawn(rig.root("run"), "a")["token"], "2026-07-28").call("do", "k", {"helper": 40})
    wait_for(rig.effects, 20, "the helper did not start")
    return stop(rig, "revoke")


def body(rig):
    try:
        return scene(rig)
    except (Trouble, OSError, subprocess.TimeoutExpired) as error:
        print("the script could not do its work:", error)
        sys.exit(2)


main(body)
