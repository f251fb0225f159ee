# An amended effect was offered for amending again

Status: fixed.

**Found by** a tester who used the product as its manual says. `permit amend ROOT` listed it as `unknown`, and exited 1.

**Cause.** A ledger's row stays `unknown`, and nothing else was read.

**Fix.** `ListAcceptances` names the attempts of a page that are amended. It asks the partition, since a live root has no certificate.

**Cost.** One more read for a page with an `unknown` row.

**Test.** `TestListsAndLabelsAfterARevoke/amendingByLabel`.
