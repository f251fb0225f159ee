# A killed process did not rejoin if it had once been a deposed leader

Status: fixed.

**Found by** a tester of the replicas. A leader was cut off for two seconds under load. Much later it was killed while another member was down, and it waited for that member although its [keepsake](../../keepsakes.md) matched its disk.

**Cause.** A start takes a record that ends before its predecessor for a catch-up that was half done, and Raft's replacing of an uncommitted tail leaves such a record too. The replica started as mending, and the keepsake's rule refused every mending replica.

**Fix.** The keepsake decides, since a log that has its last entry has forgotten nothing. Only a replica with an unread segment or store is still refused.
Telling the two kinds of record apart was the other option. It would have missed a catch-up that had finished, and being mending for no reason only keeps old segments until the next checkpoint.

**Cost.** None.

**Tests.** "a leader whose last entries were replaced is killed" in `TestKeepsakeScripts`, and test/cases/replicas/former-leader-does-not-rejoin.py.
