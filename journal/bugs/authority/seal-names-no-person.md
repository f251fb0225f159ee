# A seal's certificate places a carrier on a person's word, and names no person

Status: open.

**Found by** a tester of clients' records. No fix has been tried.

**Kind.** Lesser promise.

**Promise.** A certificate names each declaration, person and attester that an outcome stands on. By docs/promises.md, "a sealed carrier is placed by its seal's certificate". The format's page exempts a seal's leaves only from `rows_digest`.

**Trigger.** Plain use in a root that is over half full. A person settles a job's permit as `failed`, and the job finishes and is sealed. The seal's certificate calls it `rejected`, is `quiescent`, and has no `grounds`, so that seems to be the service's own word. By reading, declarations and attesters are dropped too. The root's own certificate has the ground, but exists only after a revoke.

**Seen.** 3 runs of 3. The certificate of a stop of the same carrier names the person.

**Cause.** `leafSource.summary` in internal/core/sink/leaf.go uses `Summary.Counts` for a seal, which drops the grounds. The root's grounds name a carrier only for its first 100 notes, and never for a declaration.

**A fix to try.** Keep the grounds that name one of the seal's carriers. The others would need a count for each carrier, or else the certificate and `verify` must say that a seal does not list them.

**Test.** test/cases/authority/seal-names-no-person.py, which is expected to fail.
