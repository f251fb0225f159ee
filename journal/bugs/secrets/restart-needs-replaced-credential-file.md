# A node could not start without a credential file that was replaced

Status: fixed.

**Found by** a tester of the proxy, who rotated with `service set --credential-file` and deleted the old file. No sink could start again.

**Cause.** A proxy read the file in node.json at its start, before the node knew the settings, and an error ended the process.

**Fix.** A node now starts, and that proxy refuses every request until its settings name a file that it can use. Any other mistake in the configuration still ends the start.

**Cost.** A wrong path in node.json shows in the log and in `rootfence status`, and no longer as an exit.

**Test.** `TestANodeStartsWithoutACredentialFileThatWasReplaced` in guard/httpguard.
