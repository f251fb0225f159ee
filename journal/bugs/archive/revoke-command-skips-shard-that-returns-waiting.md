# `rootfence revoke` sends nothing to a shard that comes back to wait for the archive

Status: fixed.

**Found by** a tester of the core, who read the fix that sends a revoke to a waiting shard.
One shard was down when `rootfence revoke A B --epoch 1` began, and the store was away. The shard came back after 15 s, and waited for the archive. The command ran for 17 s more, never sent that shard's cut, and its root paid when the store returned. If the shard is back after 4 s, the root is cut.
docs/archive.md says that `--epoch` makes the command send to a shard that waits. The command did exit 1, and said that the shard's roots may still be live.

**Cause.** `SendToSilent` makes one call for each root, which gives up after 10 s, while the command goes on for `--wait`. The later rounds only ask for a preview, which a waiting shard does not give.
It also makes only 64 calls at once. With 66 roots of a shard that was down named first, and `--wait 5s`, a waiting shard's root was never sent either.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** `SendToSilent` repeats each call that got no definite answer, for as long as the command runs. The limit of 64 calls now holds for each shard, so one that is down cannot use up the calls of the others.

**Test.** [The case](../../../test/cases/disks/revoke-command-skips-shard-that-returns-waiting.py), which is run by hand because it goes by time. `TestEachSilentShardGetsItsRevokesWhateverTheOtherDoes` is the quick test.
