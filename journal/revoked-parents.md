# A revoked parent gets no live token

**Problem.** Spawning a name again gives the same child, with a fresh token, so that a retry makes no twin. That held after the parent's
revoke too. `a` spawns `worker`, which is rebound to `b`; `a` is revoked; `a`'s token spawns `worker` again, and has a token that commits.
The simulator had no rule against it: its history knows carriers, and not who holds their tokens.

| option | why not |
|---|---|
| Refuse every spawn by a revoked parent | The simplest. But a spawn whose answer was lost just before the cut would be retried and get `REVOKED`, which says that it did not happen, while the child is in the certificate |
| Refuse a child that has a holder, from the home shard's own records | A rebound parent that is still live would lose its children. And a child that was born under the parent's new root has its records in another shard |
| Count the parent as live until its last root has released it | A parent can put that off, by keeping a permit open |
| **Pass the children on only if a root that holds the parent is live, or all of them have ended** | chosen |

None of the others was built. The check runs in the leader, after the spawn, and only if the parent's birth root is cut. It asks the shards
of the parent's holders and of the children (`GetEnded`). It changes no state, so old entries replay as they did.

**The price.** A spawn by a rebound parent whose birth root is cut costs one more read, if its holder is in another shard. `REVOKED` for
a name no longer proves that the child does not exist: it may have been rebound. The simulator's rule that said so now excepts children that
somebody tried to rebind, and a new rule forbids the leak. The mutant `respawn` restores it.

**Still allowed.** A revoked parent can get the token of a child that has ended. It commits nothing, and replays only keys and payloads that its holder knows.

## Refusals write nothing

The same path wrote an entry for every repeated spawn, since only `Apply` knew the answer: 500 calls by a revoked agent had written 68 MB.
Each command now has a `plan` function, which both the leader and `Apply` call. If it would change nothing, the leader confirms its
leadership and answers from memory. That covers spawns, `CreateRoot`, `Reauthorize`, both steps of a rebind, and cuts.
A refusal is therefore not in the audit log, which is part of the replicated log.
