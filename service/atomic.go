// Package service is what an atomic service implements: one whose state lives
// in its sink partition, so that the effect and the fence share one log.
package service

import "github.com/rootfence/rootfence/ident"

// Atomic applies effects to a partition's state.
//
// The partition's leader runs Apply for one effect after another, and the result
// and the writes are replicated. It must be quick, and a panic stops the node.
// A node's partitions share the value, and do run at once.
//
// A run counts only once its entry commits. One that a fence or a change of
// leader overtakes is dropped, and may be repeated. So Apply must have no effect
// outside State, and must use no clock, randomness, I/O or map order.
type Atomic interface {
	// Apply takes effect once for each new key, and only under a root that is not
	// fenced. The result goes into the receipt. An error declines the effect for
	// good: its text becomes the result, and writes to state are discarded.
	// Setting over 32 MiB of keys and values declines it too.
	Apply(state State, effect Effect) (result []byte, err error)
}

// Partitionable is an atomic service whose roots share no state: no effect depends on one by a carrier that was
// born under another root's id. A service with one partition can be given more only if its code says so.
type Partitionable interface {
	Atomic
	// RootsShareNoState marks the type, and is never called.
	RootsShareNoState()
}

// Effect is one call. Its key and payload are valid only during Apply.
type Effect struct {
	Carrier ident.Carrier
	// Root is the epoch whose authority the effect uses.
	Root ident.Root
	// Sequence is the number in the receipt's id. It is unique in the partition.
	Sequence uint64
	Key      []byte
	Payload  []byte
}

// State is one partition's durable key-value state. A carrier always reaches
// the same partition, chosen by its birth root, so state that carriers of
// different roots share needs a service with one partition.
type State interface {
	// Get returns the value, or nil. The caller must not change it.
	Get(key string) []byte
	// Set stores the value, and keeps it: the caller must not change it afterwards. Nil deletes the key.
	Set(key string, value []byte)
}
