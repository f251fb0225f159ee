# A block revoked newer roots, and called them live

Status: fixed.

**Found by** a tester of the authority. After the same `revoke`, `--block` reported them as "Left live".

**Cause.** The block's cuts joined the set, and stayed among those that were left out.

**Fix.** What joins the set leaves that list, and with `--block` the preview has those roots.

**Cost.** None.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/aBlockAfterTheSameRevoke`.
