# `revoke --carrier` hung and cut nothing while the shard of a former root was down

Status: fixed.

**Found by** a tester of the authority. The command printed nothing for 100 s, and the carrier went on under its healthy root.

**Cause.** The preview needs every root that the carrier has had, and had no deadline.

**Fix.** The command gives the preview 2 s, says that there is none, and makes the stop. That call ends after `--wait`, or 10 s if that is longer, with exit status 1. The cluster finishes the stop by itself.

**Cost.** A key that is limited to some issuers is refused meanwhile, since only the silent shard can show its right to that root.

**Test.** [The case](../../../test/cases/authority/silent-shard-keeps-stop-from-cutting.py).
