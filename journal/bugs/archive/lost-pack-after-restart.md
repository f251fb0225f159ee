# After a change of leader, a pack that the store lost was not uploaded again

Status: fixed.

Found by a tester of the operator's tools. The nodes still had the root, `status` was healthy, and a restore then had no certificate for it.

**Cause.** A leader looked only for the packs that it had uploaded itself.

**Fix.** A new leader reads where the roots that its group still has were copied to, 1,024 roots at each look at the store, and looks for those packs too.
It waits for a checkpoint of its own leadership first. I began by waiting only for one after the last full sweep, which would have missed the copies that were still in the log.

**Cost.** One more checkpoint, and one read of those roots, after each change of leader. The limit of 4,096 packs stays.

**Test.** `TestANewLeaderUploadsAgainAPackThatTheStoreLoses`.
