# A later `--no-effects` matched a permit's label, and not its call

Status: fixed.

**Found by** a reader of the sink, who then ran it. `POST /payouts` with the label `POST /search` got a 504, and ended as `read` when `POST /search` was declared.
`tool:*` also matched any voidable permit whose label was no request, such as a database's transaction.

**Cause.** Admission matches the call, but the permit kept only the label, from which the sink guessed.

**Fix.** An admission keeps its call, in a field that admissions did not use and that older nodes pass over. A call of over 256 bytes is not kept, and no later declaration covers it.
A permit that an older node admitted is still judged by its label.

**Cost.** One byte for each permit whose call is its label, and otherwise the call's length.

**Test.** `TestALaterDeclarationGoesByTheCallAndNotItsLabel` in guard/httpguard.
