# A shard that is down keeps `rootfence revoke` from cutting a root of one that waits for the archive

Status: fixed.

**Found by** a tester of the core, who read the fix that sends a revoke to a waiting shard.
One shard waited for the archive, and another was down. `rootfence revoke A B --epoch 1` named a root of each, and ended with `UNAVAILABLE` and "nothing was revoked". The waiting shard's root paid when the store returned. It is cut if it is named alone, or if the command also names a root of a sound shard.
docs/archive.md offers `--epoch` as being as good as one root at a time, and the command's help says that a silent shard does not hold up the other roots. The same page does say that a call is kept only if its roots' shards answer, and the command's message is true.

**Cause.** If no named root is described, the command goes to `revokeUnseen`, which sends all the roots in one call, and the shard that is down fails the whole call. Only `SendToSilent` gives each root a call of its own, and it runs only if some root was described.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** If the call for all the roots is refused for now, the command gives each root a call of its own (`SendEach`). If any of those may have been taken, it says that some roots may be revoked and that others may be live.

**Cost.** The command takes 10 s longer to fail. A misspelt root no longer keeps the others from being cut during the wait.

**Test.** [The case](../../../test/cases/disks/down-shard-keeps-revoke-from-waiting-one.py), which is run by hand because it goes by time. `TestEachSilentShardGetsItsRevokesWhateverTheOtherDoes` is the quick test of `SendEach`, though not of the command's turn to it.
