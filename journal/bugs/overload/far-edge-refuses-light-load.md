# An edge far from idle nodes refused effects

Status: fixed.

**Found by** a tester of [an attempt to bound an edge's queue](edge-keeps-stale-calls.md), which was never released. At 20 calls a second, 15 of 240 got `OVERLOADED` with a round trip of 320 ms, and 105 with 600 ms.

**Cause.** The edge took a ping's whole age for the node's delay in reading, the distance included. It meant to spare roots with at most a 64th of the open calls, but with under 64 calls that share was zero.

**Fix.** The attempt is undone, since it had never made its own case right. The bug that it was meant for stays open.

**Test.** The case `disks/far-edge-refuses-light-load`.
