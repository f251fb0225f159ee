# mark: fixed
"""After a restore, an API key is pasted into the note of `permit confirm-ended --all-lost`. Notes are masked, so the
archive must not have the key. --control names the service with --lost-at."""

import pathlib

from rig import *


def main(folder):
    archive = folder + "/archive"
    c = Cluster(folder + "/c", "--services", "crm", "--archive", archive)
    await_archived(archive, c.trust)
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", c.lose())
    key = c.new_key("workers", "service:crm")
    scope = ("--lost-at", "crm") if CONTROL else ("--all-lost",)
    c.must_cli("permit", "confirm-ended", *scope, "--note", f"restarted every worker with ROOTFENCE_KEY={key}")
    time.sleep(4)
    await_archived(archive, c.trust)
    c.lose()
    holders = [p for p in pathlib.Path(archive).rglob("*") if p.is_file() and key.encode() in p.read_bytes()]
    return bool(holders), f"{len(holders)} of the archive's objects have the working key in the clear"


run(main)
