# A moved copy's `status` gave the original's URLs as its own nodes', and called them up

Status: fixed.

**Found by** a tester of the fixes to the operator's tools, who ran `status` before an offline move was finished. A URL carries no id, so one that was pasted from there into `--cluster` led to the original.

**Cause.** Only `GetMap` handed out the moved URLs. `GetHealth` gave the map's entries.

**Fix.** `GetHealth` uses `URLOf` too. It costs nothing.

**Test.** test/cases/disks/copys-status-shows-originals-urls.py.
