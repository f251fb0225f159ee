# A committed transaction is missing from the ledger after another service has pruned its row

Status: fixed.

**Found by** a tester of the connectors, by reading. Two services shared a database, and a transaction from one service's `DB` ran under the other's guard. Its process died after the `COMMIT`. The revoke was acknowledged with an empty ledger, although the transaction had committed.

**Cause.** The attempt's row named the service of the `DB`. That service's `Prune` found no such permit among its own, and deleted the row. The resolver then found no row, and voided the attempt.

**Fix.** The row names the service that admitted the attempt, so only that service prunes it. To refuse such a transaction would have broken programs that work with release 0.6.0.

**Cost.** If the admitting service has no `DB` open on that database, its rows are never pruned. Rows that release 0.6.0 wrote keep their service.

**Test.** [The case](../../../test/cases/connectors/other-services-prune-voids-commit.py).
