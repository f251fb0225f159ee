# The console lifted a newer block, or ended a newer suspension of a service, than it had shown

Status: fixed.

**Found by** testers of the console. One left the question open while another key resumed a service and suspended it for a new incident. "End it" ended the new suspension.

**Cause.** The requests named labels, or a service and a key, and not the block or suspension that the page had shown. For blocks the page looked first, which only narrowed the race.

**Fix.** Lists give each block's revision and each suspension's number, and the console sends those back. The group that orders the change refuses it if a newer one stands. This needs cluster version 7.

**Test.** `TestALateOrForeignRequestReplacesNoNewerChange`.
