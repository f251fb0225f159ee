# Without a retired key, `archive check` never found the archive sound

Status: fixed.

**Found by** a tester of the operator's tools, who rotated the signing keys and removed the old ones from the trust file. A restore worked. The check exited 3, with a problem for each older point and batch.

**Cause.** [A rotation sweeps](leaked-key-ends-restores.md), so a restore reads nothing of the old key's. The check read every point and batch that the store has, and verified each with the file's keys.

**Fix.** The newest point, which a key of the file must have signed, still lists the removed key. The check uses it for three things, and counts them apart as `retired`: older points, batches before a group's last whole sweep, and certificates.
Decay in those is still a problem. It takes no note from such a batch, so a leaked key can add nothing, and a certificate's digest comes from a batch that the file verifies. Whatever a restore reads needs the file's keys, as before.

**Way not taken.** To skip those objects would have hidden their decay.

**Cost.** A sound archive may have certificates that do not verify with the file. They are left out of `certificates`, and the report says how many there are.
A list of given-up objects that the removed key has signed is still a problem, since that key could hide a deletion. `archive set --accept-loss` signs it again.

**Test.** `TestACheckWithoutTheRetiredKeysFindsDecayAndNothingElse`.
