# A node behind a slow link never caught up

Status: fixed in part.

**Found by** a tester of disks, who gave an empty node 50 Mbit/s. For 300 MB of stores it was sent 2,397 MB, and installed none of 460 snapshots.

**Cause.** Each of 12 groups sent its 8 MiB chunk again every second, while the first copy was still queued. No chunk then arrived within a transfer's 10 s.

**Fix.** Chunks begin at 256 KiB, and each is sized so that it would have taken a third of a second. A chunk is sent again after 1, 2 and then 4 s.
A node [takes four snapshots at once](catch-up-fills-disk.md).

**Cost.** On a fast link, a snapshot has four more round trips.

**Test.** `TestASnapshotCrossesASlowLinkAboutOnce`.

**Not covered.** A transfer that fails begins again, and does not resume. Below about 1 Mbit/s the first chunks of four snapshots still take too long.
