# After a restore, an `unknown` row cannot be amended

Status: assumed, after [a second reading](../../restore-lacks-last-seconds.md).

**Found by** a tester of the archive. `AmendOutcome` of a row from before the restore is refused, so its certificate stays indeterminate.

**Cause.** A verifier takes an amendment only from the partition that signed the leaf, with the lost cluster's id and key. The authority's key alone must not change a carrier's bucket.

**Open.** Nothing is lost and no answer is wrong: the refusal says why, and the certificate says `unknown`, which is what the archive knew.

**The attempt** began with the verifier, which was made to take a revision and its amendments by a later generation's keys, and the leaves by their own. That is a few lines, and it works. It was dropped, since it gives a wrong answer:

- A restored cluster cannot know that a row is unamended. In three of three runs, a cluster was killed just after it had confirmed an amendment and served revision 1. The restored one had revision 0, and its trust file verified that revision 1.
- So it could sign another. With the change, one trust file verified two certificates of one cluster, epoch, revision and `follows`. Both were quiescent, and one called the carrier `accepted-before-cut` and the other `rejected`. Today's verifier refuses the second.
- Waiting for the archive before an amendment is confirmed would not prevent it, since a restore may take an older point, and an old cluster may run on.

**What is left to try** is a new kind of statement, which names the later cluster and says that an amendment may have come before it. That is a public format, which a cluster version does not cover, and every verifier that has been handed out would refuse it.
The new partition also has no row to amend, and the shard takes no revision for a tombstone. Neither of those was built.

test/cases/archive/restored-unknown-cannot-be-amended.py shows it.
