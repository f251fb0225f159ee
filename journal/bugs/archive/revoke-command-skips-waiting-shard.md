# `rootfence revoke` sends nothing to a waiting shard if another of its roots answers

Status: fixed.

**Found by** a tester of the wait for the archive. One shard waited, and `rootfence revoke A B --epoch 1` named a root of that shard and one of a sound shard.
The command never sent the first root's cut, and that root paid when the store came back. Named alone, it is cut at once.
The command exited 1 and said that the shard's roots may still be live, which is true. But docs/archive.md said that a revoke that names roots with their epochs is kept, and the known issues gave that as the remedy.

**Cause.** `revokeUnseen` in internal/cli/revokeunseen.go runs only if the whole plan fails. A plan that reaches one shard succeeds, and lists the other as unreached, whose roots it cuts only once that shard describes them.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** Once the operator has confirmed, the command also sends the revoke of each argument that has `--epoch` and whose shard was silent (`SendToSilent`). It does so beside the other roots' cuts, which it does not delay, and it still reports only what a shard has described.
Several roots without `--epoch` are not sent, as before, since the cluster keeps no such revoke.

**Cost.** With a silent shard and a shorter `--wait`, the command lasts until those calls have had 2 s.

**Test.** [The case](../../../test/cases/disks/revoke-command-skips-waiting-shard.py).
