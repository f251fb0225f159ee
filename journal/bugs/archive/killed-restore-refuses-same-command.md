# A restore that is killed during its copy refuses the same command

Status: fixed.

**Found by** a tester of the operator's tools. `init --restore-from` with another archive was killed while it copied the old one. The same command then exited 1, since `secrets` already existed. docs/archive.md says to run the same command again if the copy is interrupted. After SIGINT that works.

**Cause.** `initCluster` in internal/cli/init.go writes the new cluster's directory before the copy, and removes it only if the copy returns an error.

Release 0.6.0 has it too, but did not promise that the command could be repeated.

**Fix.** The archive is copied before the new cluster's directory is written.

**Test.** [The case](../../../test/cases/archive/killed-restore-refuses-same-command.py).
