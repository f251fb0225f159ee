# An identity's repeated CreateRoot is refused

Status: fixed in part.

**Found by** a tester of keys and identities. A trust labelled roots by the Pod's name, and a new Pod that repeated a request was told to "choose a new id", which would run the work twice.

**Cause.** The trust's labels were merged into the request before it was compared with the root.

**Fix.** From cluster version 7 the shard is told which labels are the trust's. If the root has them, a repeat gives the token, also when it sends no labels. Otherwise it gets `FORBIDDEN`, with the advice to revoke the epoch and start the next.

**Still open.** An identity whose label has another value does not get the same token again.

**What did not work.** Comparing only the labels that the caller sent made the case pass. But the new Pod then held the token of a root with the old Pod's label, so a revoke by its own label left it acting. A label has one value, so the root cannot have both. That is worse than the refusal, and was undone.

**Cost.** None.

**Test.** `test/cases/access/repeated-create-needs-identitys-labels.py`. `test/cases/access/repeated-create-by-identity-is-refused.py` is expected to fail.
