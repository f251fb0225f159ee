# `permit amend --from` silently skips the rows above a table's header

Status: fixed.

**Found by** a tester of the operator's tools. A CSV export of the ledger was sorted by line, which put the rows of `crm` above the header, since that begins with `id`. The command amended only the rows below the header, said nothing of the others, and exited 0. docs/cli.md promises that a line which is unknown or ambiguous is named, and that nothing is then changed.

**Cause.** `Rows.readTable` in internal/cli/incident/rows.go keeps only the entries and problems of the lists that it reads. The lines above a header are a list's titles, which it drops.

Release 0.6.0 has it too.

**Fix.** A line above the header that names a carrier refuses the file. Any other line there is reported as a title that was passed over.

**Test.** [The case](../../../test/cases/archive/amend-skips-rows-above-header.py).
