# A key in a person's note reached auditors

Status: fixed in part.

**Found by** a tester of keys and identities. An operator's key in `permit settle --note` was whole in the audit log, the certificate, the ledger and the archive.

**Cause.** Only reasons passed `revocation.Reason`.

**Fix.** Every note, a person's external reference, a bundle's title and a signal's report pass it before they are stored. A label or a carrier's name with a secret is refused, since a masked name could be another's.

**Still open.** A root's id is not screened, as `test/cases/access/root-id-shows-key.py` shows. The lists of `revoke` are built and tested for ids that are tokens.

**Cost.** A program that puts a secret into a label or a carrier's name gets `INVALID`. Notes that were signed earlier cannot be changed, so their secrets must be revoked.

**Test.** `TestNoStoredTextShowsAnAuditorASecret` and `test/cases/access/note-shows-key-and-token.py`.
