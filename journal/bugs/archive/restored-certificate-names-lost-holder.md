# A restored certificate named a holder that the restore lacked

Status: fixed.

**Found by** the check of a record under faults, once. It is no wrong answer, and nothing was changed but the manual.

**Repeated** on six authority nodes. Two carriers were rebound to roots of another shard, one of them new, and their first roots were revoked. The holders' shard was then paused until both certificates were in the archive.
After a restore both said `rebound`. One holder was `NOT_FOUND`, and the other's incomplete certificate lacked the carrier. "Known until" was 60 ms before the first of those calls.

**Cause.** Each shard has its own position in a restore point. An adoption is noted in the entry that makes it, so it is missing only if it is later than its shard's position, and so later than "known until".

**Why it stays.** The first certificate is true, may have been handed out, and must keep its bytes. Holding it back until the holder's shard had caught up would lose a true certificate, and recover nothing that the carrier did.
