# A node that waits for a sound copy looks for no other decay

Status: fixed.

**Found by** a tester of replicas and disks. Each replica of one partition had a decayed block, so all three kept their stores. Then one replica of another partition decayed. After five minutes no log or `status` named that damage, though two sound copies existed. Without the first decay it is found within a minute. [A node should read its stores](../../../docs/archive.md#finding-decay) again and again.

**Cause, before the fix.** `repairWhenSpared` runs inside the scrubber's pass, and returns only once a member has a sound copy. If none has, the scrubbers of all the group's nodes stop for good.

Release 0.6.0 was not tried.

**Fix.** Each damaged store waits for its repair in a goroutine of its own. The passes go on, and skip that store. `status` lists each store that waits.

**Cost.** A node may now replace two stores at once. All reading still shares one rate.

**Test.** [The case](../../../test/cases/disks/waiting-scrubber-reads-no-other-store.py).
