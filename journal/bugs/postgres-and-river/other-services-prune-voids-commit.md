# A committed transaction is missing from the ledger after another service has pruned its row

Status: fixed.

**Found by** a tester of the connectors, by reading. Two services shared a database, and a transaction from one service's `DB` ran under the other's guard. Its process died after the `COMMIT`. The revoke was acknowledged with an empty ledger, although the transaction had committed.

**Cause.** The attempt's row named the service of the `DB`. That service's `Prune` found no such permit among its own, and deleted the row. The resolver then found no row, and voided the attempt.

**Failed attempt.** f486dc67 wrote the cluster of the `DB` and the service of the attempt into the row. A tester of pgguard then lost the row in four more ways. The guard was another cluster's service of the same name. The transaction was given only the attempt's id. A process of 0.6.0 had written the row. Or the row now named a service that had no part in it, which was new.

**Fix.** `Prune` decides by the attempt's id, and no longer reads the column `service`. Every release has written the id as `CLUSTER-SERVICE.N-NUMBER`. A cluster's id is hexadecimal, and a restore makes a new one. A service's ids are a range of the primary key, so `Prune` reads no rows of other services. The column is taken from the id too, since a process of 0.6.0 prunes by it. To refuse such a transaction would have broken programs that work with release 0.6.0.

**Cost.** A row [stays](other-guards-rows-are-never-pruned.md) if the admitting service has no `DB` on that database. So does a row whose id no sink has given. A process of 0.6.0 can still prune a row that a process of 0.6.0 wrote.

**Test.** [The case](../../../test/cases/connectors/other-services-prune-voids-commit.py), and `TestPruningKeepsEveryRowThatCanStillDecide`.
