# A root full of stopped carriers refused spawns for good while the store was down

Status: fixed.

**Found by** a tester of the archive. A runaway carrier with moved rows had filled its root, and its stop was acknowledged. Every spawn then got `TOO_LARGE`, which clients do not retry.

**Cause.** A seal takes a stop's carriers only once its evidence is final, and that waited for the store.

**Fix.** From version 7, the unshared carriers of such a stop do not count against the limit. A full root with a pending stop answers `OVERLOADED`, and names the stop.

**Rejected.** Sealing them early would drop the tallies that the stop's leaf needs.

**Cost.** A manifest can pass its limit by that many carriers, and at most by the limit itself. The bound on its evidence is unchanged. Past either, spawns wait for the store.

**Test.** [The case](../../../test/cases/archive/spawns-refused-while-store-is-down.py).
