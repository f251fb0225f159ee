# The report said that a stopped carrier still acts

Status: fixed.

**Found by** a tester of the authority. While a rebound carrier's stop waited for a permit, the report said that it still acted under the new root, and offered to revoke that root.

**Cause.** A holder's state was its root's, whatever that root had stopped.

**Fix.** The report asks each holder which stop has the carrier, and gives the holder that stop's state. The order at the carrier's home would not do, since a holder that has not heard of it does let the carrier act.

**Cost.** One more request to the holders' shards.

**Test.** [The case](../../../test/cases/authority/report-says-stopped-carrier-still-acts.py).
