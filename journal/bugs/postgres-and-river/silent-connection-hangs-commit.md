# pgguard hung on a connection that fell silent at COMMIT

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A proxy dropped the reply and kept the connection open. The row was committed, and `Do` did not return.

**Cause.** `COMMIT` had lost its timeout if the caller had no deadline.

**Fix.** It has 10 s again, after which the guard asks the table.

**Cost.** [The bug that the change was for](slow-commit-never-commits.md) came back, and its entry has the later fix.

**Test.** test/cases/connectors/silent-connection-hangs-commit.py.
