# A killed `edge remove` left the edge in cluster.json for good

Status: fixed.

**Found by** a tester who killed operators' commands. The repeated command found no such edge.

**Cause.** The command saved the plan first, and then the files that follow from it.

**Fix.** A removal saves the plan last, so its repeat still finds the edge.

**Test.** `TestAnInterruptedRemovalOfAnEdgeCanBeRepeated`.

A tester of the operator's tools found it too, by killing each command after each file that it writes. [That case](../../../test/cases/archive/killed-edge-removal-cannot-be-repeated.py) runs the real program.
