# A corrupt block in a blob file made a node panic at every start

Status: fixed.

**Found by** the history check, which damaged a sink's files under load. The node served again, later ended with `panic: unknown metadata type`, and did so after each start.

**Cause.** The first to read the block was Pebble's rewrite of a blob file that is mostly garbage. Pebble 2.1.7 panics there on its own goroutine as it reports the corruption, and picks the same rewrite at the next start.

**Tried.** Checking each block in the file system's `ReadAt`, and giving Pebble an error that it does not take for corruption. It then panics over a buffer that is still in use.

**Fix.** When a rewrite creates its output, the store first reads every block of the input (`internal/replica/store/rewrite.go`). If one is bad, the store counts as corrupt and is copied from the peers.
A failed rewrite now stops the store as any failed compaction does. Pebble used to try it again in silence.

**Cost.** A rewrite reads its input once more. An error that begins between the two readings still ends the node once.

**Test.** `TestARewriteThatMeetsACorruptBlockIsAReadError`.
