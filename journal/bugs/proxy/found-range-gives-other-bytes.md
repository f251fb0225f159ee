# The retry of a lost range got other bytes

Status: fixed.

**Found by** a tester of the proxy. A read of 10 bytes got 210, which could hold most of a secret.

**Cause.** The proxy asks for a wider range in order to mask secrets, and kept the found body whole. A finding does not say which bytes it has.

**Fix.** The permit notes that its request had a range, and no found success is kept for it. Refusing only a 206 is not enough, since some servers answer a range with 200.

**Cost.** Such a retry gets 424. A permit that 0.6.0 opened has no such note, so only its 206 is withheld.

**Test.** [The case](../../../test/cases/proxy/found-range-gives-other-bytes.py), and `TestAFoundAnswerIsReplayedOnlyIfItIsExact`.
