"""The libraries of earlier releases, from the checkout's history."""

import os
import subprocess


def checkout_of_0_6_0(rig):
    return checkout_of(rig, "879eaaa3")


def checkout_of(rig, commit):
    os.mkdir(old := rig.path(commit))
    archive = subprocess.run(["git", "archive", commit], capture_output=True, check=True).stdout
    subprocess.run(["tar", "-x", "-C", old], input=archive, check=True)
    return old
