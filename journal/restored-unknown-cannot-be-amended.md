# After a restore, an `unknown` row cannot be amended

**Found by** a tester of the archive. `AmendOutcome` of a row from before the restore is refused, so its certificate stays indeterminate.

**Cause.** A verifier takes an amendment only from the partition that signed the leaf, with the lost cluster's id and key. The authority's key alone must not change a carrier's bucket.

**Open.** Nothing is lost and no answer is wrong: the refusal says why, and the certificate says `unknown`, which is what the lost cluster knew. I traced what a fix needs, and built none of it:

- No revision can exist in today's format. A verifier checks the envelope, the leaves and the amendments with the keys of one generation, and that generation's private keys are gone.
- Signing the old leaves again would let the new cluster vouch for rows that it never saw. So verifiers would need a format with two generations' keys, and those already handed out would refuse it.
- The new partition has no row to amend, and the shard only a tombstone. Both would have to bring the root back from the archive, which takes a new cluster version.

test/cases/archive/restored-unknown-cannot-be-amended.py shows it.
