# A list of incidents since before 1970 never ended

Status: fixed.

**Found by** a tester of the authority. The call looped, and used a core.

**Cause.** 0 stood for "complete", and was compared with a negative time.

**Fix.** `sinceMs` is raised to 0.

**Cost.** None.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/incidentsSinceYearOne`.
