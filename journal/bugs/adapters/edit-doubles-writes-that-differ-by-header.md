# After an edit, writes that differ only by a header are made twice

Status: fixed.

**Found by** a tester of the adapters. A node sent the same order for two accounts, which an allowed header named, and waited. An edit put a third account first. The API then got five orders for three accounts. Both languages do this. The guide promises that after an edit a node's equal writes get their first answers.

**Cause.** The SDKs' digest of a request has its method, path and body, but the proxy's also has allowed headers, ranges and conditions. `Places.search` so takes the three writes for equal ones, skips each place that one of them has tried, and goes on to free places.

The SDKs of 0.6.0 double the writes too, as they did after every edit.

**Fix.** A place that has refused one write is no longer closed to the writes that look equal to it. The service decides for each of them, so the SDKs need not know which headers count.

**Cost.** Equal writes that an edit has changed now each try the earlier places, as different ones do.

**Test.** [The case](../../../test/cases/adapters/edit-doubles-writes-that-differ-by-header.py).
