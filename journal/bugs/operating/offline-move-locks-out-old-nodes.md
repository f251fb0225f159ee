# An offline move wrote files with which no node of 0.6.0 could start

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. The operator's program was upgraded first, as the manual says. Each move exited 0, and all six nodes then exited at their start.

**Cause.** Release 0.6.0 reads its settings strictly, and knows neither `moveId` nor a moved peer's `url`.

**Fix.** The move is refused if the directory last saw the cluster below version 7. The message names both ways on: the nodes' own program, or `--upgraded`.

**Rejected.** Writing the old form would let a copy act on its original again. A refusal with no flag would strand an upgraded cluster whose directory has not met it since, because an offline move can ask no node.

**Test.** test/cases/operator/offline-move-locks-out-old-nodes.py.
