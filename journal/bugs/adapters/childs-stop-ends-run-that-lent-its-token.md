# A child's stop ended the run that had lent its token

Status: fixed.

Found by a tester of the clients. A live run got `REVOKED` after only its helper was stopped.

**Cause.** `use` took any `REVOKED` from its callback for the carrier's own.

**Fix.** After such an error the carrier spawns a probe of its own, and goes on if that succeeds. The probe's name is random, since a repeated spawn succeeds after a revoke too.

**Cost.** One finished carrier for each such error.

**Test.** `test/cases/adapters/childs-stop-ends-run-that-lent-its-token.py`.
