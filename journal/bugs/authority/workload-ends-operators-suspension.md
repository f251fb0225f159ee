# A workload ended the operator's suspension of its own root

Status: fixed.

**Found by** a tester of identities, with the manual's first trust. The workload ran `resume --suspended-by operator`, and its agent committed again.

**Cause.** `Resume` checked that a limited key reaches the root, and not whose suspension it ends.

**Fix.** A limited revoker that names another key gets `FORBIDDEN`. A number names no key, so the request tells the shard to end only the caller's own suspension. Shards have checked that field since version 4.

**Cost.** Two limited keys of one team can no longer end each other's suspensions.

**Test.** `TestALateOrForeignRequestReplacesNoNewerChange`, and the case `leads/workload-ends-operators-suspension`.
