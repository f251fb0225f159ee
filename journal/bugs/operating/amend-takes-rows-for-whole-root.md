# One ledger row with fewer columns amended every unknown effect of its root

Status: fixed.

**Found by** a tester who worked as an operator, and deleted the columns `carrier` and `key` in a spreadsheet. The certificate then said that another carrier had made no effect, although the API had carried out its request.

**Cause.** `ParseRows` knew a table of effects only by those two columns, and took any other table for a list of roots.

**Fix.** Any column that tells one effect from another makes it a table of effects, and so does `id` beside `root`. Without `service`, `carrier` and `key`, such a table is refused.

**Cost.** `permit amend` refuses a list of roots that has a column such as `time` or `result`. The refusal says which columns to keep.

**Test.** `TestATableOfEffectsIsNeverTakenForAListOfRoots`, and the case `user/amend-takes-rows-for-whole-root`.
