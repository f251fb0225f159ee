# Observe mode, without a certificate that lies

**The problem.** While requests without a token pass, a revoked agent can drop its token and go on. Every certificate whose root's life
overlaps that time must say so, though the mode is set in the control group, used at proxies, and certified at shards.

Only the last option was built. [model/observe.pml](../model/observe.pml) checks it in 99,648 states, and finds a counterexample for each of six rules removed.

| option | why not |
|---|---|
| a flag of the proxy or the gateway | nothing that signs a certificate knows of it |
| read the setting when the certificate is made | it misses a mode that was turned off first (`ONLY_WHILE_MARKED`) |
| compare the times of the mode with those of the root | the clocks of three groups would decide what a certificate says |
| a flag in each partition's leaf | a partition never hears when a root began, and signs no leaf for a root with no carrier there |
| **a mark in each shard's log, which begins before the first request passes and ends after the last** | chosen |

A shard counts the marks that have ended, and a root records that count when it begins. So a change of the mode touches no root, and
a cluster that never observes stores nothing more.

**The end waits for every node, and not for a lease.** Waiting out the nodes' lease would let a clock decide. A dead node therefore keeps
certificates from being quiescent until it is back or replaced, which errs on the safe side. A node that confirmed the end can restart from an older disk, so
it passes nothing before it has heard from the control group (`PASS_FROM_OLD_DISK`).

**A new verdict, and not only a field.** A script that tests for `quiescent`, or for the exit status 0, would not look at a new field.

**The proxy does not lend its credential.** Otherwise observe mode would give the owner's key to anyone who can reach the port. An old caller has its own.
The gateway at first lent its own, and [now does the same](bugs/mcp/mcp-observe-lends-credential.md).

**A misplaced token is refused.** An agent that sends its token as `X-Api-Key` would otherwise run unfenced without noticing, and give the token to the API.
