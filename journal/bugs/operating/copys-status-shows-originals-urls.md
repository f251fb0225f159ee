# A moved copy's `status` gives the original's URLs as its own nodes', and calls them up

Status: open.

**Found by** a tester of the fixes to the operator's tools. No fix has been tried.

**Kind.** Wrong answer; a gap in c75e559b. 0.6.0 has it too.

**Promise.** Nodes hand out the moved URLs. A URL carries no id, so one that is pasted from here into `--cluster` leads to the original.

**Trigger.** `status` after `set-address --offline`, before the move is finished.

**Seen.** Every run. It is healthy, and does not say that a move is unfinished. By the code, the console's table is the same.

**Cause.** Only `GetMap` uses `URLOf`; `GetHealth` gives the map's entries.

**A fix to try.** Use `URLOf` there, and name the nodes whose move the map lacks.

**Test.** test/cases/disks/copys-status-shows-originals-urls.py, which is expected to fail.
