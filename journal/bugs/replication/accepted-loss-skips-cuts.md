# After an accepted loss, new revokes never reached the sinks

Status: fixed.

**Found by** a tester of [the fix that added `node vouch --accept-loss`](lost-node-and-lost-disk-have-no-way-out.md). The surviving authority node had missed two revokes. The next revoke and the next suspension stayed pending for good, while their roots committed effects.

**Cause.** The shard gave new items the places in its feed that the partition had already applied, so the partition skipped them as repeats. We had guessed that a group which loses the end of its log loses only those entries. But the other groups, and the tokens that clients hold, still build on them.

**Fix.** The flag is removed. No release had it.
Allowing it only when the survivor has everything is impossible, since only the two lost disks knew what was committed. Mending the feeds would leave [reused ids](accepted-loss-reuses-carrier-id.md) and [forgotten roots](accepted-loss-leaves-root-unrevocable.md). A safe way back must end every token, which is what a restore does.

**Cost.** A group that has lost one node and a second disk stays down again.

**Tests.** test/cases/disks/accepted-loss-skips-cuts.py, and `TestNoVouchLetsAnEmptyDiskPassALostMember` for the refusal.
