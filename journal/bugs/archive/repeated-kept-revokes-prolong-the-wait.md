# Callers that repeat their kept revokes keep the whole cluster waiting after the store is back

Status: fixed.

**Found by** a tester of the core. The authority restarted while the archive's store was down, and 5,000 callers each repeated one root's revoke, as the answer tells them to. The store came back. For the 20 s that the script allows, an unrelated root got `STALE_VIEW` and no revoke was acknowledged.
The wait ended 3.5 s and 11 s after the repeats were stopped. If they stopped as the store came back, it ended in 4 or 5 s.
With the Go client's `RevokeAndWait`, 3,000 callers once kept the wait up for 51 s, of which over 40 s came after the last roots' cuts were made. In other runs, 4,000 kept it up for 9 s and 1,000 for under a second.
docs/archive.md says that the wait lasts until the store has answered, and the brief says that a storm of 5,000 revokes does not stall other roots (B18, B19). The machine was short of processors in all of these runs, so an idle one may need more callers.

**Cause.** This is by reading. Every repeat is a `KeepCut` and an entry of the control group, and `keepCut` in internal/core/control/keptcuts.go goes through the whole list for each. Nothing bounds those calls, and the nodes' polls, which would tell them that the wait has ended, go to the same leader.
The group also goes on keeping revokes after it is cleared. A root whose cut is made has left the list, so its repeat is added again, and each addition sets `ProlongsWait`. Nodes that are told so keep the next repeats too. Which of the two matters more was not measured.

Release 0.6.0 keeps no revoke, and refuses such calls at the node.

**Fix.** The leader remembers the roots that it has cut, and answers their repeats without keeping them again. Only a root's first revoke can prolong the wait.
Those roots count towards the list's limit of 65,536, so a stream of new roots cannot prolong the wait for good either. A new leader may cut each root once more.
Refusing every revoke once the group is cleared would have been simpler, but a root whose first revoke came just then could act before the caller's retry.

**Cost.** The leader holds up to 65,536 roots in memory for its term. Each repeat is still an entry of the control group while the wait lasts.

**Test.** `TestARepeatOfACutThatIsMadeDoesNotProlongTheWait`, and [the case](../../../test/cases/disks/repeated-kept-revokes-prolong-the-wait.py), which is run by hand because of its load.
The unit test fails without the fix. The case allows 20 s, and so shows the bug only at times: without the fix another root waited 13.7 s and 19.1 s, and with it 1.5 s, 4.6 s and 7.3 s. The second and the last two ran on two cores.
