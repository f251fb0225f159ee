# A replaced sink passed requests without a token after `observe off`

Status: fixed.

**Found by** a tester of the operator's tools. After `node replace`, with the old process still running, `service observe off` was complete at once.
The old proxy then passed a request without a token, and a root that had begun since was certified `quiescent`.

**Cause.** The change waited for every node in the map, and left out removed ones. A removed node hears no more news, but keeps the lease that it has.

**Fix.** Each node notes when it learnt of a removal. For one lease from then, the removed node counts as silent: it holds up the end of observe mode and
[a change of a service](stale-node-serves-by-old-settings.md), and `key revoke` names it. A node that does hear of its own removal has no lease on settings.

**Cost.** Those changes take up to 10 s more just after a removal, or just after the start of a node in a cluster that has ever removed one.
`rotate retire` does not wait: a removed node reaches no partition, so a token is of no use there.

**Test.** `TestObserveModeOutlastsTheLeaseOfAReplacedNode` in internal/server/admin.
