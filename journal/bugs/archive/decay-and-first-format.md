# Decay goes unseen, and rows of version 1 are only partly checked

Status: fixed: decay by [the scrubber](../../scrubber.md), and the rows by [leaving their unsigned fields out](../../unsigned-fields.md).

**Decay, while the nodes still have the root: fixed.** A leader only checked that its packs exist. So a damaged copy of a root that it still held was never replaced, and a restore lost that certificate.
Each audit now also reads one of those packs whole, in turn, and compares it with its name, which is its hash. Damage starts the full sweep that a missing pack does.
It costs one more read for each group every 4 s, of up to 16 MiB as a rule. A turn through the 4,096 packs that a leader remembers takes up to five hours.
The test is `TestAPackThatDecaysIsUploadedAgainWhileTheShardHasItsRoot`.

**Decay, once the root has left: since fixed by [the scrubber](../../scrubber.md).** It gives no wrong answer: every read is checked, so a call gets `UNAVAILABLE`, or a node with a damaged table stops. It is a loss that no node can mend, because the pack is the only copy.
Keeping a second copy is the store's job, or the backup's. What is left is to notice before the backups have the damage too. That takes reading the whole archive on a schedule, and a lasting record of what was found:
a leader that sees such damage in a recent pack sweeps, forgets it, and is healthy again. `archive check` does that reading, if someone runs it. A scrubber inside the nodes would be a new part, and none was built. The case is `archive/decay-goes-unseen`.

**Rows of version 1: fixed.** Their digests leave out five fields, and the certificates over those digests are signed and handed out. At first `verify` only counted such rows.
It now gives no status 0 to evidence that has those fields: see [Rows that version 1 did not sign](../../unsigned-fields.md).
