# An identity passed the revoke and the block of its label by Reauthorize

Status: fixed.

**Found by** a tester of identities. Pod b started the next epoch of a run of Pod a, and `revoke --label pod=b --block` neither stopped it nor kept b from starting another.

**Cause.** A new epoch had only the former epoch's labels.

**Fix.** From version 7 the labels that the caller's identity fixes replace those of the same name, and blocks are checked against the old labels and the new. A repeated `Reauthorize` hands out a live epoch's token only if that epoch has the caller's labels.

**Cost.** A Pod that replaces another cannot take over a live epoch that has the other Pod's label. It must end that epoch, and start the next.

**What was set aside.** Refusing every caller whose labels differ would strand the finished runs of a replaced Pod.

**Test.** The case `leads/reauthorize-passes-identitys-label`.
