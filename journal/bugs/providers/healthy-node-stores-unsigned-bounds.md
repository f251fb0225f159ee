# A healthy node spent its allowance of unchecked events on unsigned tokens

Status: fixed.

**Found by** a tester of the fixes to providers' retries. 2,300 callers sent unsigned tokens and hung up before their bodies. When the keys then failed, the retries of 20 real events revoked 19 later roots.

**Cause.** Any error that was no refusal counted as "could not check", also a broken body and a caller that had gone.

**Fix.** Only a missing lease or a failed fetch of keys counts. The check of a signature goes on after its caller has hung up, since a provider that gives up on a slow fetch still needs [its bound](signal-retry-takes-later-roots.md).

**Cost.** A request whose caller has gone is kept until the fetch ends: a second or so, and some 12 s if the keys' server hangs.

**Test.** `TestOnlyMissingKeysLeaveADeliveryUncheckedAtANodeWithALease`.
