# The query of a job's URL reached the export and the archive

Status: fixed.

**Found by** a tester of the proxy, with a `GET` that started a job while reads were declared to have no effects.

The cause, the fix and the test are in [the account of private references](private-reference-in-row.md).
