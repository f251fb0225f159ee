# A suspension made a slow read's key answer 424 for good

Status: fixed.

**Found by** a tester of the proxy's fixes. A read took 10 s, and its root was suspended and resumed meanwhile.

**Cause.** [The fix for subscriptions](subscription-holds-suspension.md) ended the permit at 6 s, and the key kept that end in place of the answer.

**Fix.** The suspension passes over such a permit, and leaves it to its holder.

**Test.** [The case](../../../test/cases/proxy/suspension-loses-reads-answer.py).
