# A node stayed low on memory after the memory was free

Status: fixed.

**Found by** a tester of disks and memory, who saw effects refused for 17 s.

**Cause.** The node goes by the live heap, which only a collection measures. While it refuses new work it allocates little, so the next collection could be two minutes away.

**Fix.** While it is low, the node forces a collection each second, or less often if that would take over a tenth of the time.

**Test.** `TestLowMemoryEndsWithoutNewAllocations`.
