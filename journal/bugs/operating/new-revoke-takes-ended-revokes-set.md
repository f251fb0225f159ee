# A new revoke exited 0 and stopped nothing, after an earlier one had ended as pending

Status: fixed.

**Found by** a tester who worked as an operator. A revoke exited 3, its permit was settled, and the root was reauthorized. The same command then printed "1 of 1 acknowledged" and exited 0, and the agent went on.

**Cause.** The saved set counted as unfinished until a `revoke` command had seen its end, whatever the cluster said.

**Fix.** If every saved epoch is final when the command starts, it is not going on with anything. It names the newer epochs, asks for `--afresh`, and exits 1.

**Cost.** A true repeat that comes after both the end of its revoke and a reauthorization exits 1 too.

**What was set aside.** Cutting the newer epoch unasked would bring back [an older bug](../authority/rerun-cuts-newer-roots.md).

**Test.** The case `user/new-revoke-takes-ended-revokes-set`.
