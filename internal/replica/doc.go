// Package replica replicates state machines with Raft, many groups to a node.
//
// # Invariants
//
//   - No acknowledgement or vote leaves before the log has synced what it rests on.
//   - Every start is suspect: a replica takes no part until it has polled its peers (restart.go).
//     Package recovery has the states that it goes through.
//   - A replica's log is a checkpoint and entries that provably follow it. It never
//     reaches across damage (record.go).
//   - A request is sent again only after a node has said that it did not take it (package calls).
//
// # Driving a node
//
// The package starts no goroutine, and reads no clock, random source or device but
// those of its Config. Nothing depends on map order. So one sequence of events
// always has one result, and a simulator runs the same code as package host.
//
// A Node is a set of actors, which it asks its Shell to Spawn: "log" writes the
// shared log, "calls" times the calls, and "group N" is a replica. To run an
// actor, the shell runs some of the events in its Mailbox, in order within each
// priority, and then calls its step function. It does so soon after Spawn, soon
// after any Post that is not Quiet, and when the time that step last returned has
// come. It may take as long as it likes over any of that, and over a Background
// job, which is how a simulator pauses a node or slows its disk: the step of "log"
// is the only place where batches are written and synced, and jobs are the only
// place where stores are changed and the log's next file is prepared.
//
// Frames go out through Shell.Send and come in through Node.Receive. To crash a
// node, forget it with its mailboxes and jobs, and Start another on the same Disk
// and Volume. To crash it inside a write, let the sync fail: the node reports that
// to Shell.Fail and acknowledges nothing more. Every Start must see different
// random numbers. Bootstrap creates a group, once, on each founding member.
package replica
