# The table of `root list` named another root than the listed one

Status: fixed.

**Found by** a tester of the operator's tools. The table listed `run-1 `, with a space at its end, and `revoke --from` revoked `run-1`.

**Cause.** An aligned table cannot tell an id's outer spaces from its padding.

**Fix.** A table spells out a space at either end of a cell, as `\u0020`, and a list reads that back.

**What did not work.** The first version also spelled out the indentation of `root tree`. Indentation is now a type of its own, apart from the text.

**Cost.** None.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/archive/table-revokes-root-without-its-space.py`.
