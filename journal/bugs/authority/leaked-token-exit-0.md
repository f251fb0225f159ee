# A leaked token was called stopped while its call could land

Status: fixed.

**Found by** a tester who ran load with faults. `revoke TOKEN` and `suspend TOKEN` exited 0, and the token's call under its second root landed afterwards.

**Cause.** The report knew a holder only as live, suspended or gone. One that was cut and not yet drained counted as gone, and so did a suspension that had not taken hold, and an abandoned permit.

**Fix.** A holder now says whether its suspension has taken hold and what it waits for, and a carrier says whether it has an abandoned permit. `stopreport.MayLand` reads these, for every report. A named token then gives exit status 3. `revocation TOKEN` did not look at the token at all, and now does the same.

**Cost.** A report asks the partitions of each suspended holder. A suspension's answer names only one permit for each partition, so any open call under that root counts.

**Test.** `TestLeakedTokens`, `aCallUnderARevokedHolder` and `aCallUnderASuspendedHolder`.

Making such a holder the carrier's `keeper` was the first idea. Version 0.4.0's command would then have printed "has stopped" for it.
