# A limited revoker could not revoke while the store was down

Status: fixed.

**Found by** a tester of the archive. Its own reauthorized root was refused too.

Its cause, fix and test are in [limited-revoker-needs-archive](limited-revoker-needs-archive.md).
