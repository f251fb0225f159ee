# A group waited for a vouch in the upgrade, and status did not say so

Status: fixed.

**Found by** a tester of [the proof of a disk](foreign-disk-joins-in-the-upgrade.md). One sink had the only full copy. `status` said that it had not caught up, which invited emptying it.

**Cause.** Only `/readyz` and the node's log told of a doubted disk.

**Fix.** `status` lists it as a problem, with the command that ends the wait.

**Test.** `TestStatusSaysWhatOnlyAnOperatorCanDo`.
