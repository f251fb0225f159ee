# What a restore cannot have

Two known issues were said to have no fix. This entry is a second reading, which tried to refute that. Both stand, and are now assumptions.

## A restore lacks the last seconds

**The proof.** The store is down. In one history the cluster confirms an effect, and in the other the effect is never sent. Every disk is then lost. The archive has the same bytes in both, so a restore gives the same ledger, which is wrong in one.
The proof rests on one premise: an effect may be confirmed while the store is down.

| attempt | why it fails |
|---|---|
| Confirm an effect only once its batch is uploaded | This does close the gap, so the premise is a choice. But an outage of the store then stops every effect, and no revoke can be acknowledged. Each effect would also wait for an upload and its reading back. The store becomes a member that every quorum needs |
| Wait for the upload only while the store is up | The history of the proof has the store down. A cluster that burns tends to lose its network first |
| Upload to a second store | The same history, with both out of reach. It is one more replica, and more zones give that at less cost |
| Have clients hand their receipts to the new cluster | A carrier is not trusted, and may have died with the cluster. Receipts could add rows, and could never show that none is missing |
| Ask the upstreams | They may know, and the docs say to compare with them. An atomic service has no upstream |
| Use a disk that has survived | It narrows the gap only if one has. The issue is the loss of all |

**The best that is possible** is never to pass the gap off as whole, and to lose no revoke. The restore names a time before which it has everything. Each root without a final certificate ends, whether or not its revoke was archived.
Its certificate is incomplete, and its export exits 3. No old token works, so no lost effect is repeated under its old authority.

`TestARestoreOwnsUpToWhatWasConfirmedAfterTheLastUpload` confirms a payment and a revoke with the store out of reach, and checks each of those.

## An `unknown` outcome cannot be amended after a restore

It follows from the first. The lost cluster may have confirmed an amendment in its last seconds, and handed out revision 1. A restored cluster that signed its own revision 1 could contradict that, under one trust file.
[An attempt](bugs/archive/restored-unknown-cannot-be-amended.md) showed just that. A statement of a new kind could say "as far as the later cluster knows", and would settle no more than a note beside the certificate does.

So the refusal is true, and says why. The certificate keeps its bytes, and the row stays `unknown`. `TestAnUnknownOutcomeFromBeforeARestoreStaysUnknown` checks that.
