# A very late copy of a Suspend acted again

Status: fixed.

**Found by** a review of the design's limits. A copy that came after 256 later suspensions of its epoch suspended the root again.

**Cause.** An epoch's record keeps only its last 256 requests, since it is rewritten at each change.

**Fix.** From cluster version 5, a request that leaves the record becomes a pin at the same shard.

**Cost.** One small pin for each suspension of an epoch past its 256th, and a read for each such request. What version 4 has forgotten stays so.

**Test.** `TestASuspensionIsNotRepeatedHoweverLateItsCopyComes`.
