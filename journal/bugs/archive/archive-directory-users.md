# Nodes with users of their own could not share a directory

Status: fixed.

A tester who followed the manual found it. The cluster never got a restore point, and `status` said "permission denied".

## Cause

Every file was made with mode 0600, and every folder with 0700.

## Fix

If the archive's directory is writable for its group and has the setgid bit, all that is made in it is open to that group. Any other directory stays private. It was not run under systemd.

## Tests

`TestOnlyADirectoryThatIsSetUpForItsGroupIsShared`.
