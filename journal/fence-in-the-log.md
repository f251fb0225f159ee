# The fence is an entry in the sink's own log

## Problem

After an acknowledgement, no sink may commit an effect on the revoked root's authority. The hard case is a sink that checks
its authority, is paused for 20 s, and then commits. Public reports show it in lock services (etcd issue 11456), and a
recovery read that does not fence first fails the same way (BookKeeper issue 2614). Checking again just before the commit only
makes the window smaller.

## Options

| option | what decided |
|---|---|
| Leases; acknowledge once they have run out | A pause between check and commit breaks the promise. An acknowledgement would take a lease (3 s, against a goal of 20 ms), and a dead sink's acceptances would be unknown. Not built. |
| Unreplicated sinks that each confirm the fence | One dead node blocks every revoke that reaches it, and a lost disk loses acceptances. Not built. |
| Every acceptance goes into the root's authority shard | Correct, and a revoke is one write. Every effect then depends on the central store. Built and measured: see [central-ledger.md](central-ledger.md). |
| PostgreSQL, batched, with advisory locks | Correct for atomic effects. In the spikes: 527,000 effects/s at 27 µs each, but 330 to 906 ms to account for the busiest root, because it counts rows. The later driver in `bench/postgres` is stronger on both counts. |
| **A fence ordered with the acceptances, in a replicated log for each sink partition** | Chosen. A paused leader is replaced, its peers take the fence, and it can commit nothing when it wakes. |

The price is three rounds of replication for a revoke (cut, fence, evidence), a protocol for carriers that two roots share,
and a lease after all: not for safety, but to bound what a cut-off sink accepts while the revoke is pending.

## The model

`model/fence.pml` checks revoke, permits and rebind over three roots and two partitions: 16.3 million states, no violation,
and a counterexample for each of eight removed rules. Two drafts of the protocol failed it. The first let a late grant follow a
`REVOKED` answer. The second refused such grants, and could leave a rebind half done. Hence the rule that step 2 of a rebind
decides, and that grants and the birth root's fence share one ordered feed.

The model has no spawns, abandoned permits or provisional certificates. Writing the code for those turned up three rules that
the starting design lacked. Each has a script among the tests of `internal/core`.

- **A provisional certificate shows only committed evidence.** The plan was to render it from the leader's memory. A new leader
  that cannot reach a partition would then have turned a settled carrier back into an indeterminate one. So asking for a
  provisional certificate first commits what has been gathered.
- **A rebound parent's child is named only while that root still holds the parent.** The child enters the other root's manifest
  first. If that root were acknowledged before the home shard recorded the name, a token would be issued after the acknowledgement.
- **Giving up leaves a row.** A holder whose `Admit` timed out may give up before the `Admit` arrives. Without a failed row
  under that holder's nonce, the late `Admit` would open a permit that nobody settles.
