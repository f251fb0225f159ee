# A key in a person's note reached auditors

Status: fixed.

**Found by** a tester of keys and identities. An operator's key in `permit settle --note` was whole in the audit log, the certificate, the ledger and the archive.

**Cause.** Only reasons passed `revocation.Reason`.

**Fix.** Every note, a person's external reference, a bundle's title and a signal's report pass it before they are stored. A label or a carrier's name with a secret is refused, since a masked name could be another's.

A new root's id is refused in the same way. A root of an earlier release with such an id can still be revoked, as `test/cases/leads/older-root-named-by-token-is-revoked.py` shows.

**Cost.** A program that puts a secret into a label, a root's id or a carrier's name gets `INVALID`. Notes that were signed earlier cannot be changed, so their secrets must be revoked.

**Test.** `TestNoStoredTextShowsAnAuditorASecret`, `test/cases/access/note-shows-key-and-token.py` and `test/cases/access/root-id-shows-key.py`.
