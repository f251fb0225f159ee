# At cluster version 6, one moved directory stopped a group that had two originals

Status: fixed.

**Found by** a tester of the fixes to stops and copies. Midway through an upgrade without an archive, all the sinks stopped, and only the last leader's directory was moved. The group stayed down, and `status` said that no member had an original.

**Cause.** [An earlier fix](backup-from-before-upgrade-forgets-revoke.md) assumed that an answer of version 6 cannot say that it is from a copy, so a copy trusted only members that had caught up. Here the copy had the longest log, and nobody could catch up without it.

**Fix.** The assumption was wrong. Older programs do not read what follows an answer's farewell, so a copy now says there what it is. The same rule then holds at every version. It costs a few bytes in a copy's answers.

**Tests.** A case, which went when the program stopped running beside those below version 7.
