# A table of attempts without `COLLATE "C"` is no longer pruned

Status: fixed.

**Found by** a tester of pgguard. The table came from the user's own migration, which had the columns and the key of `pgguard.Schema` but left out `COLLATE "C"`. The database's locale was `en_US.UTF-8`. `Open` accepted the table, and effects, voids and revokes all worked, but `Prune` deleted nothing, returned no error and logged nothing. The guide says that committed rows are deleted a minute after their permits have settled. It also says to use `Migrate` or `Schema`, and a table that either has made is pruned under every collation that was tried. No commit was lost.

**Cause.** Since 754b07bb, `Prune` reads the ids between `CLUSTER-SERVICE.` and `CLUSTER-SERVICE/`, and compares them in the column's collation. A collation that passes over punctuation puts every id of the service after both bounds. glibc's `en_US.UTF-8` does so, and so does ICU with `ka-shifted`. ICU's plain `en-US` does not.

Release 0.6.0 and 2bf4fa94 prune such a table.

**Fix.** The query names the collation itself. That is the one which `Schema` gives the key, so it changes nothing for such a table. Any other table is scanned without its index.

**Test.** [The case](../../../test/cases/connectors/table-without-collation-is-never-pruned.py).
