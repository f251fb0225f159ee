# Upgrading all of a service's nodes at once strands a proxy's calls

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Found by** a test of replication on real processes: test/cases/proxy/upgrade-at-once-strands-call.py.
All three sinks were told to stop, and two were back, upgraded, while the third finished its calls. Their results were lost, and their revokes waited for a person.

**Cause.** The third still runs the earlier release, and answers polls, so [the other two may not lead it](../replication/foreign-disk-leads-after-restart.md).
It is stopping, so it does not lead either, and cannot record its results before it exits.

**Until that later fix.** The earlier release compares nothing and sends no digest. The two could lead because they agree with each other, but so do two disks of another cluster,
and they would overwrite the only true copy. That was not built, since a stall is better than that loss.

To avoid it, upgrade one node at a time, as the manual says, or stop the proxies' traffic first.
