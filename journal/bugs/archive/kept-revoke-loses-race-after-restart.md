# A root whose revoke was kept acts after a second restart

Status: open.

**Found by** a tester of the wait for the archive. The control group kept the revokes of twelve roots. The three authority nodes then lost power again, and the store was back when they started.
In three of four runs, three to six of the roots committed a payment before their cuts came. No shard was down for long.
docs/archive.md said that the cluster makes kept revokes before any root acts. The revokes had got `OUTCOME_UNKNOWN`, so no acknowledgement was false.

**Cause.** By reading, the store clears a shard before its leader's node has a first lease from the control group. `Cache.KeysInDoubt` in internal/core/control/cache.go is false without a lease, so the shard renews views. [A lease that lapses](kept-revoke-lapses-with-control-group.md) had the same effect.

Release 0.6.0 keeps no revoke, and promises none.

No fix has been tried. A node that has just started cannot tell this from a plain outage of the control group, in which roots must act. It would have to save that it has heard of a wait, or the shard would have to log that.

**Test.** [The case](../../../test/cases/disks/kept-revoke-loses-race-after-restart.py).
