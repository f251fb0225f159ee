# A restore dropped allow lists, providers and undelivered events

Status: fixed.

This was a known limit. After a restore a service admitted every call, a provider's signals revoked nothing, and events that a receiver had not accepted were gone.

## Cause

A restore applied nothing from the archive, since a forged setting could do harm. The shards' queues of events were not in their streams.

## Fix

- `--allow` lists are kept. They only restrict.
- With `--trust`, a provider that pushes is kept, unless its URL had a secret. One that is polled keeps its own events, and a rehearsal must not take them.
- From version 5 the queues are in the streams. A webhook comes back without a URL, so its events wait, `status` names it, and a rehearsal posts nothing. The roots that the restore ends get their events too.

## Cost

Each event is noted twice for each webhook. A restored cluster is unhealthy until each webhook is set or removed. An event that both clusters send has two ids.

## Tests

`TestARestoreKeepsWhatRestrictsAndNothingThatEndsAPermit` and `TestARestoreHasTheEventsThatAWebhookHadNotAccepted`.

## What stays

A restore lacks the last seconds of confirmed rows, and an old cluster that is cut off from the store runs on beside it. [Neither can be mended](old-cluster-runs-on.md) while effects go on through an outage of the store.
