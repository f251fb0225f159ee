# A killed `edge remove` left the edge in cluster.json for good

Status: fixed.

**Found by** a tester who killed operators' commands. The repeated command found no such edge.

**Cause.** The command saved the plan first, and then the files that follow from it.

**Fix.** A removal saves the plan last, so its repeat still finds the edge.

**Test.** `TestAnInterruptedRemovalOfAnEdgeCanBeRepeated`.
