# A mistyped carrier spoiled an incident's directory for good

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. Release 0.6.0 did not have it. `revoke --carrier` named no real carrier while its shard was silent, and was interrupted. Every later `--from DIR` failed, since a stop was unanswered.

**Cause.** The command notes a stop before it sends it, and only the same run could take that note back. A later run ended at its preview.

**Fix.** A run that gets `NOT_FOUND` removes the note, unless the note has stops.

**Wrong guess.** The first fix was at the stop's own answer, which a later run never reaches.

**Test.** test/cases/access/mistyped-stop-spoils-directory.py.
