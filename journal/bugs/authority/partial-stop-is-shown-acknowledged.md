# A partial stop is shown as acknowledged while a descendant acts

Status: fixed.

**Found by** a tester of stops. A stop could not trace a descendant that 0.6.0 had rebound, since the archive's store was down. `RevokeCarrier` rightly gave `OUTCOME_UNKNOWN`. But `incident show`, `revocation` and `revoke --incident-id` said "1 of 1 acknowledged" and exited 0, with only a line of text that more may act. The preview of `revoke --carrier` said "0 descendants under next/1: acknowledged" with no warning, and the certificate was final and quiescent. The descendant then committed an effect under that root. The promise is that no descendant can act under any root of the carrier once its stop is acknowledged.

**Cause.** A partial stop is acknowledged like any other. Only a real `RevokeCarrier` and a whole bundle read its mark, which neither a revocation's state nor a certificate carries.

Release 0.6.0 acknowledged such a stop outright, so this is what commit 336f9496 left of that bug.

**Fix.** A partial stop stays pending until the whole stop, or the root's revoke, is final. Until then it has a provisional certificate and no final webhook. It ends as forced if that other cut is forced.

**A second case.** The same carrier's stop under another root was still acknowledged, although the descendant acted under the root of the partial stop, as test/cases/authority/birth-roots-stop-passes-partial-stop.py showed.
An attempt had the partial stop keep its releases back, so that the other roots waited. The stopped carrier's spawns then no longer got `REVOKED`, and the other roots' revokes would have waited for the archive, so it was undone.
Its cause was [not special to partial stops](birth-roots-stop-passes-open-call.md), and version 8 ends both.

**Test.** [The case](../../../test/cases/authority/partial-stop-is-shown-acknowledged.py).
