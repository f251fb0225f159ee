# Two copies of the directory rotate to the same revision

Status: fixed, by [the keys' fingerprints](../../key-fingerprints.md).

**Found** by a tester of the operator's tools. The nodes run one copy's keys, and `use` passes in the other. During its restarts new tokens get `UNAUTHENTICATED`.

**Cause.** The revision is only a counter.

**Until that later fix.** No fix was tried, for lack of time. Nodes would have to report a digest of their keys.

**Test.** test/cases/operator/two-copies-same-revision.py shows it.
