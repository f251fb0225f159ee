package httpguard

import (
	"crypto/sha256"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/internal/wire/httphead"
)

// memory has the parts that a usual call needs once each. In one piece they take one allocation, and can be fetched
// together when the call goes on. No part is ever used for another call.
type memory struct {
	call     once[call]
	exchange once[exchange]
	bodies   [2]once[spool.Body]
	upload   once[upload]
	digest   once[[sha256.Size]byte]
	attempt  once[attemptMemory]
	limit    once[timeLimit]
	answer   once[answer]
}

type attemptMemory struct {
	request outbound.Request
	lines   [3]httphead.Line
	values  [2]string
}

// once has the first value that is taken from it.
type once[T any] struct {
	value   T
	isTaken bool
}

// take returns a zero value that nothing else has.
func (o *once[T]) take() *T {
	if o.isTaken {
		return new(T)
	}
	o.isTaken = true
	return &o.value
}
