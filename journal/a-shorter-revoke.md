# Two commits can leave a revoke's path, each under a rule

**Neither design is built.** This entry records what two Spin models say of them, for whoever builds them.

## The problem

A final certificate waits for three commits in a row: the cut, the fences and the evidence. A prototype overlapped the first with the second, and did not wait for the third.
On 10 cores of a shared VM, each change took 0.9 to 1.6 ms off a median of about 9 ms, and both together took 2.1 to 3.9 ms off the 99th percentile.

The prototype was unsafe twice. Its partitions said `REVOKED` for a cut that a change of leader could still lose. And two leaders could give one root's final certificate different bytes.

## Fences beside the cut

**Verdict: an early fence cannot be made safe, but an early *hold* can.** [model/beside.pml](../model/beside.pml) has no violation in 1,715,311 states, and each of its 11 mutants has one.

A hold is an entry in a partition's log. It names the root, and the term in which the shard's leader proposed the cut. The rules are these.

1. A held root gets no new permit, and nobody hears `REVOKED` until the usual fence follows the committed cut.
2. The leader acknowledges once its cut is committed, and each partition of the *committed* manifest has confirmed that cut's hold or its fence. A spawn ahead of the cut may have added a partition that got no hold.
3. No clock ends a hold, since the revoke may be acknowledged already. Only the fence does, or a *lift* from a later leader.
4. A leader lifts only after it has committed an entry of its own term. Until then, a cut that its log lacks can come back under the next leader. The lift follows every fence that the leader inherited, in the same feed.
5. A lift ends only the holds of earlier terms, and a partition ignores a hold from an older term than it has heard of.
6. A partition confirms a cut once, at the hold or else at the fence. If it confirmed both, a new leader would take the second confirmation for proof that nobody has acknowledged, and would call the revoke pending.
7. A leaf names the cut that it answers, and counts for no other. A leaf that was signed for a lost cut lacks the effects that came after the lift.

| other option | why not |
|---|---|
| Undo the fence if the cut is lost | An agent has heard `REVOKED`, which is final, and may have cancelled its work (`HOLD_SAYS_REVOKED`) |
| Let a hold lapse after a lease | The partition acts after the acknowledgement (`HOLD_TIMES_OUT`) |
| Sign no leaf before the fence | It needs no rule 7, but only the acknowledgement gets faster, and not the certificate |

**Cost.** Each partition commits two entries for a revoke, where it now commits one. So holds should serve single revokes, and not mass revokes.
Every partition must hear each new leader's lift, since that leader cannot know where the holds went. The renewal of a view could carry it.

**The model leaves these out.**

- A call that meets a hold is simply refused for now. The real partition should keep it waiting for the fence, so that a call after the acknowledgement still gets `REVOKED`. A hold must not break off streams or jobs.
- A leaf also has the manifest's digest, which the leader must foresee. If it was wrong, the leaf must be signed again for the fence. Otherwise the fence must leave the hold's leaf unchanged, with its position.
- A cut that is committed but refused would leave a hold that no lift of that term ends. So only a cut that cannot be refused may send holds.
- It has no rebinds, abandoned permits, late confirmations or rolled-back disks.

## A certificate before its evidence commits

**Verdict: it is safe only if every byte was fixed by an earlier commit, and only for a revoke that is acknowledged early.** [model/oneform.pml](../model/oneform.pml) has no violation in 1,036,967 states, and each of its 11 mutants has one.

The evidence's commit now chooses among many true certificates. Without that commit, nothing may be left to choose.

| part of the certificate | what must pin it |
|---|---|
| its time, its format and the observed services | the cut's entry. `certifiedAt` then equals `revokedAt` |
| the authority's key | the cut's entry |
| each leaf's key, batch and proof | the partition's entry that closed the leaf. A later leader of the partition must repeat the same signature |
| the holders of rebound carriers | the entry that names them, as for an early acknowledgement |

1. A leader certifies early only if it has every partition's confirmation. Closed leaves are not enough, since a deposed leader can fetch those at any time.
2. A leader that cannot rule out an early certificate commits the pinned form.
3. A leader that can rule it out, as [model/ack.pml](../model/ack.pml) describes, may mark the revoke as slow. The form is then free, as it is today.
4. Neither the authority's key nor a partition's is retired while a revoke that is neither slow nor final pins it.

Rule 3 is there for rule 4. Without it, a revoke that waits for days for a permit would keep a leaked key in use for as long. Even with it, a silent partition can keep a new leader in doubt, and so hold up a key's retirement.

**Cost.** A partition now signs whichever leaves are asked for together, up to 128. It would have to derive each batch from its log, and keep the proof until the shard has the evidence, also after the batch's other roots have left.

**The model leaves these out.** It takes a signature to be the same for the same key and bytes, which holds for Ed25519. It has no amendments, adopted carriers, late confirmations or restores.
A restore that lacks the last seconds can already certify an epoch anew, and an early certificate widens that window by one commit.

## What to build first

The two models are separate, so nothing has checked the designs together. Holds change one message and the partition's states. The early certificate changes how every partition signs, and how keys are retired.
The prototype's early certificate also saved the caller's second call, which a stream of acknowledgements and certificates saves with no new rule. So build that stream, measure again, and try holds before the early certificate.
