# After a removal from elsewhere, an offline move left the cluster down

Status: fixed.

**Found by** a tester of the operator's tools. `set-address --offline` wrote moves with an empty `from`, which the nodes ignored.

**Cause.** `ForgetRemoved` saved a client's map in the plan, and that map has no peer addresses.

**Fix.** It keeps the addresses that the plan had. A plan that already lacks one takes it from the node's placement when it is read.

**Test.** test/cases/operator/removal-elsewhere-breaks-offline-move.py and `TestAnOfflineMoveReachesEveryFile`.
