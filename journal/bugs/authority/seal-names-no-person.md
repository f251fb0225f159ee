# A seal's certificate places a carrier on a person's word, and names no person

Status: fixed in part.

**Found by** a tester of clients' records.

**Kind.** Lesser promise.

**Promise.** A certificate names each declaration, person and attester that an outcome stands on. By docs/promises.md, "a sealed carrier is placed by its seal's certificate". The format's page exempts a seal's leaves only from `rows_digest`.

**Trigger.** Plain use in a root that is over half full. A person settles a job's permit as `failed`, and the job finishes and is sealed. The seal's certificate calls it `rejected`, is `quiescent`, and has no `grounds`, so that seems to be the service's own word. By reading, declarations and attesters are dropped too. The root's own certificate has the ground, but exists only after a revoke.

**Seen.** 3 runs of 3. The certificate of a stop of the same carrier names the person.

**Cause.** `leafSource.summary` in internal/core/sink/leaf.go uses `Summary.Counts` for a seal, which dropped the grounds. The root's grounds name a carrier only for its first 100 notes, and never for a declaration.

**Fix.** A seal's leaf keeps the grounds that name one of its carriers.

**Open.** It still lacks declarations, and settlements after the root's first 100 notes at a partition. Those need a stored count for each carrier, which was not tried. Reading the rows would make every seal wait for the archive.

**Tests.** test/cases/authority/seal-names-no-person.py. test/cases/authority/seal-names-no-person-after-many-notes.py is expected to fail.
