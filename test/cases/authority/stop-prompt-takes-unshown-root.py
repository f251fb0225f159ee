# mark: fixed
"""A carrier is rebound while `revoke --carrier` asks whether to stop it. --control rebinds it before the question."""

import os
import pty
import subprocess

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        agent = c.spawn(c.root("old"), "agent")
        c.root("haven")
        if CONTROL:
            need(c.rebind(agent, "haven")[0] is None, "the rebind failed")
        keyboard, terminal = pty.openpty()
        env = {**os.environ, "ROOTFENCE_CLUSTER": c.file, "XDG_CACHE_HOME": os.path.join(c.dir, "cache")}
        command = [c.program, "revoke", "--carrier", agent["id"], "--reason", "it loops"]
        asking = subprocess.Popen(command, env=env, cwd=c.dir, stdin=terminal, stderr=subprocess.PIPE)
        try:
            question = b""
            while b"Type yes" not in question:
                more = asking.stderr.read1()
                need(more, f"it did not ask: {question}")
                question += more
            if not CONTROL:
                need(c.rebind(agent, "haven")[0] is None, "the rebind failed")
            os.write(keyboard, b"yes\n")
            asking.communicate(timeout=100)
        finally:
            asking.kill()
        if c.commit(agent)[0] == "REVOKED" and b"haven" not in question:
            return True, "the carrier was stopped under haven, which the question did not show"
        return False, "the stop took only what its question showed"


main(scene)
