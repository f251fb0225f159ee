# A sibling's repeat of a redirected request pays again after an upgrade from 0.5.0

Status: open.

**Found by** a tester of the proxy. The API answers 307. Two siblings made one payment under 0.5.0, and a third made another after the upgrade.

**Cause.** Release 0.5.0 derived the upstream key from the location that the client followed. Since 0.6.0 [the proxy follows](../../proxy-follows-307.md), and derives it from the first URL.

**Tried.** With the old derivation at each hop, the case is right from 0.5.0, and pays twice from 0.6.0. Choosing by the root's age cannot help, since an old root may have paid under either release.

**Not tried.** Only the ledger can tell which key was sent: a sibling's row has the location's digest. That needs [an index of twins](siblings-share-one-payment.md) over old and archived rows.
The same carrier's retry of such a request still gets 422, and does not act again.

**Test.** [The case](../../../test/cases/proxy/upgrade-changes-redirected-upstream-key.py).
