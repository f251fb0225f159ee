# After a restore, a new carrier takes a lost carrier's id, and acts under a root whose revoke is acknowledged

Status: fixed.

**Found by** a tester of the core, who restored clusters whose shards had uploaded unequal parts of their history.
A carrier of a new epoch was rebound to a root of another shard. The new epoch's shard lost its majority before its next upload, and the rest of the cluster was lost some seconds later.
The restored cluster lacked that epoch, and the holder's manifest still listed the carrier. The same work then ran again, so `Reauthorize` and `Spawn` gave the same epoch and the same carrier id.
The new carrier's rebind to the holder's ended epoch succeeded, and its effects were committed under that epoch, whose certificate is final.
Its own root's revoke and its stop stay `PENDING` for good, waiting for a release, and it goes on committing after both. Only a suspension of the service or a retired token key is left to stop it, and neither was tried.

With `--acknowledged`, the holder's revoke had been acknowledged and certified before the loss, and the effect is committed under it all the same. There the holder must first have been read back from the archive, which the stop of one of its carriers does.
This breaks the promises that nothing commits under a root after its acknowledgement (P1), that a rebind needs a live target, and that a pending revoke finishes by itself.
The trigger is narrow, since somebody has to ask for a rebind to the ended epoch. A script that runs again does so if it names the epoch, or if the holder has not been reauthorized yet.

**Cause.** Each shard has its own position in a restore point, and the new generation gives out the epochs that it lacks again, so two carriers have one id.
`adoptionCheck` in internal/core/authority/holdings.go accepts a carrier that is `listed` before it looks at the root's cut, and leaves the decision to the carrier's home shard. That shard knows of no release by the holder, so it makes the grant.
The new generation's partitions have no fence for an epoch of the old one, so they honour the grant, and the holder is final and never releases the carrier.

The same reuse leaves two committed rows for one carrier id, service and key in the restored cluster's ledgers, with no rebind at all. Before the id is used again, the stop of the listed carrier is `NOT_FOUND`, although the holder's ledger has its `abandoned` row.

Release 0.6.0 has it too.

**Fix.** The new root's answer to an adoption says whether its revoke is final. For a final root, the carrier's home shard only confirms a rebind that it has recorded, and refuses any other as `REVOKED`. That needs no knowledge of generations, and changes no log entry.
Refusing at the new root was considered. It would have refused the repeat of a rebind that had happened, since only the home shard knows of that.

**Cost.** An internal reply has a new field, so both shards' leaders must run this release. Ids are still given out again, since a restore cannot know of what the archive lacks.

**Tests.** `TestARestoredRootTakesNoNewCarrierThatHasALostOnesID` and [the case](../../../test/cases/archive/reused-carrier-id-acts-under-ended-root.py).
