# `set-address --offline` in an old copy undoes a rotation

Status: fixed, by [the keys' fingerprints](../../key-fingerprints.md).

**Found** by a tester of the operator's tools. With all its files copied `status` is healthy, and live tokens get `UNAUTHENTICATED`.

**Cause.** It asks no node, and a node starts with any keys.

**Until that later fix.** No fix was tried, for lack of time. That for [a cluster that is down](old-directory-while-down.md) would serve.

**Test.** test/cases/operator/old-directory-offline-address.py shows it.
