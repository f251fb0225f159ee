# A node never stopped while the archive's directory hung

Status: fixed.

A tester of the archive found it. A named pipe stood in for a mount whose server was gone. The node still ran 75 s after SIGTERM.

## Cause

A stop waited for the watcher of newer generations, and a directory's calls took no context.

## Fix

A directory's calls run on goroutines that a context can leave behind. That alone did not help, since the store's context outlives the watchers, for the groups' sake. The watchers now open the store with their own.
It was not tried with a real hung mount, where the kernel may keep the process from ending.

## Tests

`TestANodeStopsWhileItsArchiveHangs` and `TestACallToAHungDirectoryEndsWithItsContext`.
