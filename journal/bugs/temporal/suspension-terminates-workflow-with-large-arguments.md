# A short suspension had Temporal terminate a workflow with large arguments

Status: fixed.

Found by a tester of the connectors. 12 activities of 400 kB, from 12 workflow tasks, met a suspension together, and the workflow ended with `GrpcMessageTooLarge`.

**Cause.** All their waits were scheduled in one workflow task, which may send only 4 MB.

**Fix.** One task sends at most about 2 MB of arguments again in Go, and 1 MB in TypeScript, and the rest go in later tasks. Waits without arguments would not be enough, since the repeats come together too. Go sees sizes after the codec, so it rounds them up to a power of two, which a small difference in a replay seldom changes.

**Cost.** Each further task adds five events. A run that stays within the bound has the commands that it had.

**Test.** test/cases/connectors/suspension-terminates-workflow-with-large-arguments.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it.
