# A stopped or sealed carrier was told that its live root is revoked

Status: fixed.

**Found by** a reading of the manual and the messages. A refused effect said "every root of this carrier is revoked".

**Cause.** The message was older than stops.

**Fix.** It names all three reasons, since the refusal's status does not say which one applies.

**Test.** `TestARootRunsManyMoreJobsThanItHasRoomFor`.
