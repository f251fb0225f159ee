# A node that missed a change served by the old settings

Status: fixed.

**Found by** a tester of the proxy. A sink was paused while an operator narrowed `--allow` and withdrew `--no-effects`. Eleven seconds later it passed
a forbidden `DELETE`, and admitted a call under the withdrawn declaration, which landed after its revoke's acknowledgement.

**Cause.** API keys and observe mode were used only under the node's lease on the control state. A service's allow list, declarations and proxy
settings came from the same state, with no such check. The partition's leader had a current view of the authority, and trusted the node's marks.

**Fix.** The control state lets something through only under the lease (`Cache.Leased`).

- Without it, an `Admit` is marked like a forbidden call, so that a replay is still answered, and its refusal is `STALE_VIEW`. No guard is given declarations.
- The proxy asks before it reads its settings, since the lease may come back between that and the admission. It resolves nothing without one.
- A partition's leader ends permits by declarations only under its own node's lease. An authority node posts no webhook event without one.
- `service set` and `service declare --replace` return only when each node has confirmed, or its lease has run out.
  The wait counts from when the asked node learnt the state, so a retry does not begin it anew.

**Cost.** With a silent node, those two commands take about 10 s. With the authority out of reach, external effects stop after 10 s even if
the cluster's `lease` is longer. At cluster version 3 a node without its lease answers no replay either, since that version has no such mark.

**Tests.** `TestANodeThatMissedAChangeAdmitsNothingByTheOldSettings` and `TestWithoutItsLeaseANodeAnswersOnlyReplays` in guard/httpguard.
