# `permit amend --from` refuses an export whose title has a date with slashes

Status: fixed.

**Found by** a tester of the operator's tools, who gave the same files to both releases' programs.
A ledger export with the line "Checked on 11/25/2027" above its header is refused, since that line "names a carrier". Nothing is amended, and the message says how to go on.
The changelog names only a table with rows above its header as refused.

**Cause, before the fix.** `namesCarrier` in internal/cli/incident/rows.go takes any word of the form ROOT/EPOCH/ORDINAL for a carrier, which such a date is. It does not ask whether the line has a row's cells, or whether the root exists.

Release 0.6.0 passes over the title, so this is a regression.

**Fix.** A word of digits and slashes counts as a carrier only if it is a whole cell.

**Test.** [The case](../../../test/cases/archive/amend-takes-date-for-carrier.py).
