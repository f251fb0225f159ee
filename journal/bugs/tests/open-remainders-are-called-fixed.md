# The index called entries fixed whose own text left something open

Status: fixed.

**Found by** a reader of the journal. Seven bugs of 0.6.0, among them two false acknowledgements, stood as a last paragraph of an entry with the status "fixed". So no known issue named them.

**Cause.** The index takes an entry's status from its third line, and nothing compared that line with the text.

**Fix.** A test refuses the status "fixed" if a paragraph begins with "Open", "Not covered" or the like. It found 43 entries. Eighteen name a later fix, and the other 25 are now "fixed in part". Some of those only describe a limit of the design, and none was tried again for this change. The test goes by those words, so a reader must still catch a remainder that is worded otherwise.

**Test.** `TestAnEntryThatLeavesSomethingOpenIsNotCalledFixed`.
