# After a restore that lacks a carrier's later root, its stop never ends, and the command says that there is no such carrier

Status: fixed.

**Found by** a tester of the core, who restored clusters whose shards had uploaded unequal parts of their history.
A carrier was rebound to a new epoch on another shard, and its birth root was revoked and certified. The new epoch's shard lost its majority before its next upload, and the rest of the cluster was lost some seconds later.
In the restored cluster, `RevokeCarrier` answers `OUTCOME_UNKNOWN` each time, and says that the carrier "may still act" and that the call should be repeated.
`rootfence revoke --carrier` exits 1 with "NOT_FOUND: there is no carrier", although the birth root's certificate lists it. Reauthorizing the lost epoch changes neither answer.
The same happens if the carrier had been stopped under both roots before the loss. The case takes the store away for a moment to be sure of its timing, and the bug also shows without that.

docs/lifecycle.md promises that after a restore the stop of a rebound carrier is `FORCED` if the archive cannot show that all its roots had let it go. docs/certificate.md allows that a restored certificate names a holder that the restore lacks.

**Cause.** The birth root's record names the lost epoch among the carrier's other roots. `checkListed` in internal/core/authority/stop.go gives `NOT_FOUND` for a root that has no record, or that was created again.
`stopElsewhere` in internal/server/authorityapi/stops.go takes any error for a passing one, so the `Abandoned` mark of the birth root's answer is never reached. The command's dry run passes the `NOT_FOUND` on.
By reading, `stopOrders.insist` also repeats its call four times a second for good.

Release 0.6.0 does not have this symptom. It answers worse, since it acknowledges that stop.

**Fix.** Only a restore makes a root forget a carrier that it has held. So `stopElsewhere` leaves out a root that answers `NOT_FOUND`, and the stop is then `FORCED`.
A preview cannot show such a root, so from version 7 `onlyUnder` no longer holds up the stop of a carrier that no root holds and whose birth root is final.
`stopOrders.insist` needed no change, since a restored birth root has no holders left to order.

**Cost.** The stop is `FORCED` even if the lost root had let the carrier go.

**Tests.** `TestTheStopOfAnEndedCarrierNeedsNoListOfItsRoots` and [the case](../../../test/cases/archive/restored-stop-of-lost-holder-never-ends.py).
