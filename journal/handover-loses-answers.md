# A clean stop ends calls at other nodes as unknown

Found by a tester of disks. In 32 clean stops on a busy machine, 22 of 55,029 calls at another node got `OUTCOME_UNKNOWN`.

**Cause.** By reading: the host stops its actors as soon as it no longer leads, and the transport drops what is queued. Requests that are on their way get no refusal.

**Open.** No fix was tried. The node could go on refusing for `answerGrace` after its last handover, and flush its links.
test/cases/disks/handover-loses-answers.py shows it.
