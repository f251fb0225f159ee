# A resume answered INVALID after it had let roots run

Status: fixed.

**Found by** a tester of the authority. If another key had suspended one of the roots, the others ran again, under a reason that promises no change.

**Cause.** The reason was chosen from the states after the change. `Suspend` did the same, and so did a repeated `Resume` of a root that had been revoked since, with `REVOKED`.

**Fix.** The shard says whether the suspension that a request means has been ended by a resume. If one has, the reason is the new `OVERRULED`. `INVALID` and `REVOKED` remain for a request that has ended none.

**Cost.** A new reason. Older SDKs take it for an unknown outcome, and do not retry it.

**Test.** `TestAnAnswerIsTrueOfWhatHappened`, `aResumeThatEndsOnlySome` and `aResumeRepeatedAfterARevoke`.

Success was not an option, since a resume must fail with the names of the other keys. `PENDING` would have told programs to wait.
