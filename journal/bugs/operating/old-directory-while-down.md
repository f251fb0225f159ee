# `archive set` in an old copy undoes a rotation while the cluster is down

Status: fixed, by [the keys' fingerprints](../../key-fingerprints.md).

**Found** by a tester of the operator's tools. After the start `status` is healthy, and live tokens get `UNAUTHENTICATED`.

**Cause.** No node can be asked for its revision, and a node starts with any keys.

**Until that later fix.** No fix was tried, for lack of time. The command now says that it has checked nothing. A node could note its highest revision in its data directory, and refuse a lower one.

**Test.** test/cases/operator/old-directory-while-down.py shows it.
