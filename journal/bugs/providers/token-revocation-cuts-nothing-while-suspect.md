# A Global Token Revocation cut nothing while the authority waited for the archive

Status: fixed.

**Found by** a tester of the operator's tools, after a restart of the authority with the store down. The answer was 503, and the person's agent went on.

**Cause.** A suspect shard took cuts, but not the claim of the bearer token that comes before them.

**Fix.** It takes the claim too. The answer is still 503, since old disks may lack a root.

**Test.** `TestASuspectShardTakesEachStepOfASignalButTheLast`.
