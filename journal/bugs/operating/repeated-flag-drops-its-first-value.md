# A repeated filter dropped its first value

Status: fixed.

**Found by** a tester who followed the manual. `audit --action revoke --action create-key` omitted the revokes, and exited 0.

**Cause.** The parser keeps the last value of a flag, and only some flags had been guarded.

**Fix.** In every command, a flag that chooses what to read or change by one value refuses a second, different one. `neverReplaced` lists them. Settings such as `--key`, `--out` and `--wait` still take the last value, since wrappers override them.

**Cost.** A script that relied on the last value must drop the first.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked`.
