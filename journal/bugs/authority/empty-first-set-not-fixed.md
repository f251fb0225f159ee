# A request id that had matched nothing was forgotten

Status: fixed.

**Found by** a tester of the authority. The retry of a `Revoke`, `Suspend`, `Resume` or `Unblock` that had got `NOT_FOUND` hit what had come since.

**Cause.** Only a set with roots was pinned.

**Fix.** An empty set is pinned too, as it already was for a block. This is done by the API, so it needs no version.

**Cost.** A call that matches nothing makes a commit, and leaves a pin. A corrected selector needs a new id.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/retriesOfCallsThatMatchedNothing`.
