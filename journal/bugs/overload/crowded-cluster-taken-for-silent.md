# Many clients took a crowded cluster for silent

Status: fixed.

Found by a tester of overload. Over 96% of all effects failed, and about 100,000 attempts with "the node fell silent", where they should have been slow or `OVERLOADED`.

**Cause.** A node that was about 1 s late was suspect, and its calls went again through a follower, which added load. It fell that far behind for [the same reason as after a peak](no-recovery-after-peak.md).

**Fix.** The same. A node that keeps reading late may also be silent for four times that delay, up to 2 s more. One that was calm is suspect as soon as before.
On a machine that had other work, 38% of the effects then failed, and 12,524 attempts ended in silence.

**Test.** test/cases/overload/crowded-cluster-taken-for-silent.py needs an idle machine.

**With edges and frames**, one run on a very busy machine had no attempt that ended in silence, though 64% of the effects failed. That was before [the door](../../frames-server.md#the-door) refused work when crowded.
With the door's first rule, at a load average near 45, again none did, though 82% failed. The script now also counts connections that a client closes as silent.
In that form it showed the bug in its one run, with 10,676 such attempts for 1,049,980 effects. The load average was over 450 and the generator was 66 s late.
With the door's final rule it was right in three runs of three. At load averages near 280, 150 and 80, 5,537, 28 and 0 attempts ended in silence, and 97%, 64% and none of the effects failed.
