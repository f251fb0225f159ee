# On slow disks, a clean stop still ended calls as unknown

Status: fixed.

**Found by** a rerun of [the first case](handover-loses-answers.md) on a crowded machine: 9 of 77,373 calls. With every sync slowed to 200 ms it was 21 of 596, in four stops.

**Causes.** A follower whose writes take over 100 ms is no fit successor. With none, a leader that had resigned took requests for a second, and then stopped with them under way.
And a handover that did begin gave its requests only 500 ms, within a stop of one second.

**Fix.** After 300 ms, such a leader takes any voter that keeps up and is not stopping too. The voter still declines if it may not lead. A handover waits up to 3 s for its two commits, and the stop's second does not count that wait.

**Wrong guesses.** The first entry blamed only the 500 ms. Raising that changed nothing, since no handover had begun: the log had no line for one.
Giving the whole stop 5 s did pass, since a follower was fit at some moment. But then a cluster that was stopped all at once took 5 s too.

The first fix also offered the leadership to voters that were stopping. A tester saw them decline again and again, which delayed answers by 0.4 s.
That fix had lowered the script's delay from 350 to 200 ms, for no need. It is 350 again.

**Cost.** On slow disks a handover can hold new requests back for up to 3 s. The stops above became shorter, 1.4 to 2.3 s against 2.3 to 2.4, and none of 1,139 calls was unknown.

**Tests.** `TestALeaderThatStopsHandsOverThoughEveryOtherDiskIsSlow`, `TestALeaderThatStopsServesOnIfAllTheOthersStopToo` and `TestAHandoverWaitsForACommitOnSlowDisks`. The script [slow-commit-outlasts-handover](../../../test/cases/disks/slow-commit-outlasts-handover.py) runs by hand.
