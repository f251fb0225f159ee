# "Rebound" names a live root

**Problem.** A carrier has a permit open under A, and is rebound to B. A is revoked, and waits. B is revoked, and is certified at once:
`quiescent`, "rebound to A/1". A reader takes that for a carrier that lives on by intent, while it is revoked everywhere and has a call that may
still land. The release named any root that had not yet let go. The model asserted only that this root was not *acknowledged*, and a test
required the wrong answer. The mirror case, with the permit under B and A revoked last, had the same fault.

| option | why not |
|---|---|
| Certify the carrier as indeterminate | A final certificate never changes. Revoking two roots by one label would leave their shared carriers indeterminate for good, by a race of milliseconds |
| A cut root tells the home shard | Until the message arrives, the home shard gives the old answer. A partition makes that long |
| Wait for the other root's acknowledgement | Two roots that share a carrier would wait for each other |
| **Let go at once; answer when a holder is known to be live, or all have let go** | chosen |

Only the last was built. The home shard knows the cuts of its own roots, and asks other shards (`GetEnded`) after the request has arrived. So the
named root was live after the revoked one had drained. A waiting root asks again, at most four times a second, and that writes nothing.

A root can list a carrier that it never got, after a rebind that failed half way. The birth root does not release such a carrier, so two roots
that listed each other's would each wait for the other's end. The home shard therefore lets go for the birth root, once its leaves show the carrier drained.

**The price.**

- A root with rebound carriers takes one more commit, since its releases no longer ride in the entry of its evidence. This was not timed.
- Its acknowledgement needs the shard of a holder. Its fences do not.
- A revoke can wait for another root's permit, if they share the carrier.

`model/fence.pml` has the rule and three mutants: `NAME_CUT_HOLDER`, `NAME_CUT_BIRTH` and `SETTLE_EARLY`. The simulator catches the same three.
The model grew from 16 to 32 million states. A first draft, which remembered at each cut which roots were cut before, was stopped unfinished at 2 GB.
