# `permit amend` ignored a second column of outcomes

Status: fixed.

**Found by** a tester of the operator's tools. A person added a column `Outcome` to an export, and a row that it called committed was amended to failed, for good.

**Cause.** The exact heading was preferred without a word, and two equal headings turned the check off.

**Fix.** A table is refused if two of its columns have the name of one that is read, or if another heading has the word "outcome" in it.

**Cost.** A column such as "outcome notes" must be renamed.

**Test.** `TestRowsWithTwoColumnsOfOutcomesAreRefused` and `test/cases/archive/amend-ignores-second-outcome-column.py`.
