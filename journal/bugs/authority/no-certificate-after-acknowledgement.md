# No certificate just after an acknowledgement

Status: open.

**Found by** a tester of the cluster under load. A service went down between its confirmation of the fence and its leaf. `GetCertificate` was `UNAVAILABLE`, and named the partition, until it was back.

**Cause.** A revoke is [acknowledged on confirmations](../../two-commits.md), and its certificate needs the leaves. A shard gives no provisional certificate after an acknowledgement.

**No design gives the final certificate during the fault.** It has each partition's signed leaf, only that partition's nodes have the rows and the key, and they are down.
So for a fault between a fence and its leaf there are three choices: no certificate, a provisional one after the acknowledgement, or no acknowledgement.

- **A provisional one** was tried, with a build whose shards give it after the usual wait for evidence. The script then got a certificate that verifies, and no carrier in it was placed wrongly: all 20 were indeterminate.
  But `verify` printed "waits for the fence at tickets", of a fence that the acknowledgement rests on. The verifier computes that line from the missing leaf, so a truer one needs a format that today's verifiers reject.
  A program that saves whatever follows an acknowledgement, as the API's page does, would also keep it for the proof, and leaves are seconds late in every mass revoke.
  The simulator's `TestAcknowledgementScripts` failed with a breach of P5. The change was undone.
- **No acknowledgement** was tried, with a build whose shards ignore confirmations, as they do for roots of version 1. The script showed its bug without that change and passed with it, in one run each.
  But the final certificate comes no sooner. The revoke is `PENDING` for the whole fault, of a root that is known to be fenced everywhere, and a mass revoke's acknowledgements wait for its leaves, [as they once did](../../two-commits.md).

The attempt was dropped: it moves the wait from the certificate to the acknowledgement, which an operator needs first. `UNAVAILABLE` costs time, and is no wrong answer.

**Open.** test/cases/load/no-certificate-after-acknowledgement.py shows it.
