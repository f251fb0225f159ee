package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// This file has the fields that frames, records and checkpoints share.

func number(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func readBool(r *codec.Reader) bool { return r.Uvarint() != 0 }

func readPosition(r *codec.Reader) position { return position{r.Uvarint(), r.Uvarint()} }

// readCount reads the length of a list, which the rest of the input must be able to hold.
func readCount(r *codec.Reader) int {
	n := r.Uvarint()
	if n > uint64(len(r.Rest)) {
		r.Rest, r.Failed = nil, true
		return 0
	}
	return int(n)
}

func appendNodes(b []byte, nodes []topology.NodeID) []byte {
	b = codec.AppendNumbers(b, uint64(len(nodes)))
	for _, id := range nodes {
		b = codec.AppendNumbers(b, uint64(id))
	}
	return b
}

func readNodes(r *codec.Reader) (nodes []topology.NodeID) {
	for range readCount(r) {
		nodes = append(nodes, topology.NodeID(r.Uvarint()))
	}
	return nodes
}

// appendEntries leaves out the indexes, which are consecutive.
func appendEntries(b []byte, entries []*raftpb.Entry) []byte {
	b = codec.AppendNumbers(b, uint64(len(entries)))
	for _, e := range entries {
		b = codec.AppendBytes(codec.AppendNumbers(b, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return b
}

// readEntries reads the entries that follow an index. Their data stays in the input.
func readEntries(r *codec.Reader, after uint64) (entries []*raftpb.Entry) {
	for n := readCount(r); n > 0 && !r.Failed; n-- {
		after++
		// One allocation holds the entry and what its fields point to.
		e := &struct {
			entry raftpb.Entry
			at    position
			kind  raftpb.EntryType
		}{at: position{r.Uvarint(), after}, kind: raftpb.EntryType(r.Uvarint())}
		e.entry.Term, e.entry.Index, e.entry.Type, e.entry.Data = &e.at.term, &e.at.index, &e.kind, r.Bytes()
		entries = append(entries, &e.entry)
	}
	return entries
}
