# A late attempt of Renew undid a later renewal

Status: fixed.

**Found by** a tester who delayed a client's link to its edge. A root that was last renewed for an hour expired within seconds, and one that was last renewed for 5 s went on acting.

**Cause.** The shard set the deadline whenever an attempt arrived.

**Fix.** The Go, Python and TypeScript clients send a random sender and a rising sequence. The shard keeps each sender's highest sequence for the root, and answers any other renewal with the current expiry. The sequence follows the clock, so that a process restored from a snapshot is not ignored. Nodes and edges of 0.6.0 refuse the new fields in JSON, so Python and TypeScript then send the renewal without them.

**Cost.** One small record for each root and each client that renews it, kept for good. Every run of `root renew` is a new client. Earlier clients, and clusters below version 7, stay exposed.

**What was set aside.** Keeping an id for every renewal would grow with each heartbeat, and keeping the last few would only make the bug rarer. Letting renewals only lengthen would mend half of it.

**Test.** `TestALateOrForeignRequestReplacesNoNewerChange`, the SDKs' `test_renewals.py` and `renewals.test.ts`, and the case `leads/late-renewal-expires-renewed-root`.
