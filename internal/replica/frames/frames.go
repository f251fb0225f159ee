// Package frames has what all frames between nodes share: a header, and the lanes that they travel in.
//
// A frame is a version, a kind, a group, and a body that depends on the kind.
package frames

import (
	"bytes"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Version is the first number of every frame.
const Version = 1

// Kind says what a frame's body is.
type Kind uint64

// The numbers are on the wire, so only append.
const (
	Raft Kind = iota + 1
	Poll
	Answer
	Chunk
	ChunkAck
	Request
	Reply
	Locate
	Location
	EchoRequest
	Echo
	PassOn
	Passed
	AskPass
	GrantPass
	Ping
	Pong
)

// HeaderRoom is more than the fixed fields of any frame need.
const HeaderRoom = 128

// New begins a frame.
func New(kind Kind, group topology.GroupID, bodySize int) []byte {
	return codec.AppendNumbers(make([]byte, 0, HeaderRoom+bodySize), Version, uint64(kind), uint64(group))
}

// ReadHeader leaves the reader at the frame's body.
func ReadHeader(r *codec.Reader) (version uint64, kind Kind, group topology.GroupID) {
	return r.Uvarint(), Kind(r.Uvarint()), topology.GroupID(r.Uvarint())
}

// IsDetour reports whether a frame asks its receiver to pass another frame on.
func IsDetour(frame []byte) bool {
	return bytes.HasPrefix(frame, codec.AppendNumbers(nil, Version, uint64(PassOn)))
}

// Lane is a class of traffic. No lane waits for another.
type Lane uint8

// The lanes.
const (
	LaneRaft Lane = iota
	LaneUrgent
	LaneCalls
	LaneSnapshots
	Lanes = 4
)

// MaxSize is the largest frame, in bytes.
const MaxSize = 64 << 20
