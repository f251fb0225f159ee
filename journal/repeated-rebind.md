# A repeated rebind gets the first answer

**Problem.** A rebind succeeds, its answer is lost, and the new root is revoked before the retry. The home shard's record of the release
turned the retry away as `REVOKED`, which means "this did not happen", although the carrier may have acted under that root.

| option | why not |
|---|---|
| `OUTCOME_UNKNOWN` when a node's own retry meets the release | the caller's retry, through any node, still gets `REVOKED` |
| `OUTCOME_UNKNOWN` for every rebind that meets a release | clients retry that for ever |
| a request id | the carrier and the root already name a rebind, which happens at most once |
| **remember the roots that a rebind gave the carrier to** | chosen |

A release moves the root from the carrier's `holders` to its `rebound_to`, which only `Rebind` reads. A rebind to the birth root grants
nothing, and is noted there too. The list has at most 65 roots. A root that listed the carrier and never got it is not in the list, so
`REVOKED` now covers every try, and the front passes it on as it is.

**The price.** Success does not say that the root is live. It never could, since a revoke may overtake any answer, but a repeat can now
succeed long after one. It is the rule of a replayed effect. A release that was stored without the list reads as a rebind that never happened.
