"""An attempt to go on when one member is gone, a second has lost its disk, and the third lags."""

from disks import *


def lag(c, members):
    """Takes the third member away, except with --control."""
    time.sleep(2)
    CONTROL or c.kill(members[2])
    time.sleep(2)


def accept_loss(c, members):
    gone, emptied, survivor = members
    time.sleep(2)
    c.kill(*members)
    c.empty(emptied)
    c.start(emptied, survivor)
    time.sleep(3)
    c.must_run("node", "vouch", survivor, "--stopped", gone, "--note", "its own disk")
    vouch = ["node", "vouch", emptied, "--stopped", gone, "--note", "a new disk"]
    if c.run(*vouch)[0] and c.run(*vouch, "--accept-loss")[0]:
        c.start(gone)  # As the refusal asks.
    c.ready(emptied, survivor) or give_up("the groups got no leader")
