# A second restore's claim stopped no old node

Status: fixed.

**Found by** a tester of the operator's tools. A restore from a backup was repeated with both places. It said that the cluster's own archive was taken over, and all six old nodes ran on.

**Cause.** The claim went to generation 3, and the old nodes read only generation 2, which that place lacked.

**Fix.** A restore also claims each empty folder that follows a used one, and names there the cluster of the folder before.

**Rejected.** Nodes could list all generations, but that costs a listing each second, and stops no node of 0.6.0.

**Test.** test/cases/archive/second-restores-claim-stops-no-old-node.py and `TestAClaimStopsTheNodesOfAPlaceThatAnEarlierRestoreLeftOut`.
