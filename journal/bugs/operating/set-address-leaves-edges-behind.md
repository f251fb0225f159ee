# `node set-address` left the old URLs in every `edge.json`

Status: fixed.

**Found by** a tester of the operator's tools. After all the nodes had moved, an edge never became ready.

**Cause.** `SaveRelocation` did not write the edges' files.

**Fix.** It writes them. With `--offline` it first puts the new URL into the plan's map.

**Test.** test/cases/operator/set-address-leaves-edges-behind.py and `TestAnOfflineMoveReachesEveryFile`.
