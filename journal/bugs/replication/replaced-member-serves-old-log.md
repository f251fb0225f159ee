# A member that repair had replaced supplied its old log

Status: fixed.

**Found by** a check of clients' records. Repair had replaced sink-0 by sink-3, and that replica was moving on when the sinks lost power. Two members returned empty, and sink-0 on its old disk. They served without sink-3, lost ten confirmed effects, and let a key act again.

**Cause.** It is a second way into [a restart that did not wait for a leaving voter](leaving-voter-is-not-awaited.md), and needs no backup.

**Fix.** That fix covers it, with no further change. The group now waits for sink-3.

**Cost.** See that entry.

**Tests.** `TestARestartWaitsForAVoterThatIsLeaving`, and by hand test/cases/replicas/replaced-member-serves-old-log.py.
