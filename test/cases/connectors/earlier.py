"""The libraries of release 0.6.0, from the checkout's history."""

import os
import subprocess


def checkout_of_0_6_0(rig):
    os.mkdir(old := rig.path("0.6.0"))
    archive = subprocess.run(["git", "archive", "879eaaa3"], capture_output=True, check=True).stdout
    subprocess.run(["tar", "-x", "-C", old], input=archive, check=True)
    return old
