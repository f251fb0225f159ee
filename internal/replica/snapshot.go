package replica

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A snapshot is the keys of the leader's store, in chunks. The receiver asks for the next chunk as it begins
// to write one. Raft never sees the snapshot there: the replica swaps the stores and starts raft again.
//
// The first chunk is empty, and only an offer. A node that has no room for a snapshot just now refuses it cheaply.

const (
	// A chunk is sent again after firstResend, and then after twice as long each time, since it may only be on its way.
	firstResend, lastResend = time.Second, 4 * time.Second
	transferTimeout         = 10 * time.Second
	// offerPause follows a refusal.
	offerPause = 100 * time.Millisecond
	// A chunk should take about chunkTime, so that none is sent twice on a slow link. Sizes begin at firstChunkBytes.
	chunkTime                        = firstResend / 3
	leastChunkBytes, firstChunkBytes = 64 << 10, 256 << 10
	// chunksPart divides the memory's limit for the largest chunk.
	chunksPart = 16
)

type chunk struct {
	transfer, sequence uint64
	// of is the checkpoint that the snapshot holds.
	of    position
	holds holding
	// content is the next part of one sequence of pairs: keys and values in turn, each with its length.
	// It may begin or end inside a pair, since a value can be larger than a frame. Or else it is an append.
	content []byte
}

// holding says what a chunk has. The numbers are on the wire.
type holding uint64

const (
	somePairs holding = iota
	lastPairs
	// anAppend has entries that follow the snapshot (snapshotentries.go). It is sent from version 6.
	anAppend
)

func (c *chunk) appendTo(b []byte) []byte {
	b = codec.AppendNumbers(b, c.transfer, c.sequence, c.of.term, c.of.index, uint64(c.holds))
	return append(b, c.content...)
}

func readChunk(r *codec.Reader) *chunk {
	c := &chunk{transfer: r.Uvarint(), sequence: r.Uvarint(), of: readPosition(r), holds: holding(r.Uvarint())}
	c.content, r.Rest, r.Failed = slices.Clip(r.Rest), nil, r.Failed || c.holds > anAppend
	return c
}

type chunkAck struct {
	transfer, next uint64
	verdict        verdict
}

type verdict uint64

const (
	verdictRefused verdict = iota
	verdictMore
	verdictInstalled
)

func readChunkAck(r *codec.Reader) chunkAck {
	return chunkAck{r.Uvarint(), r.Uvarint(), verdict(r.Uvarint())}
}
