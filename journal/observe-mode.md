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

## A suspension no longer counts such requests

Release 0.7.0 had each proxy number its requests without a token, and report their ends to the nodes. A suspension then asked every node until all numbers had ended.
After many fixes, three scripts still showed a request landing after a success: its caller had hung up, its proxy was silent, or the mode had ended. Without a permit, nothing can prove the end of a request that got no answer.

| option | verdict |
|---|---|
| Give each such request a permit | It costs two commits, and every timeout of an old caller would wait for a person |
| Refuse to suspend an observed service | An operator would lose the means to stop the agents that do send tokens |
| **Suspend, and answer `FORCED` until the mode is off and a person has confirmed the end** | Chosen. It deletes the numbers, the reports and the wait, about 330 lines |

The word names the period that the API node has read from the control group, so a late retry covers no later period. One observed service forces `suspend --all`, so the answer names it.
Certificates are unchanged. A request that passed before a root began is no effect of that root.

**The cost.** A service that was observed under an earlier release forces its suspensions from the upgrade on, and the word needs cluster version 8.
Release 0.7.0's authority would take the missing reports of newer sinks for ends, so the authority is upgraded first.

The twelve scripts about such suspensions keep their triggers. Eleven now require `FORCED` while the request may land and after the mode's end, and success after the word. The one with a dead node requires only the first, since the mode cannot end there.
