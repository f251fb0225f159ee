package sinkapi

import (
	"crypto/sha256"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// checkedCall is a call that lacks only its place in a batch. All that is costly has been done, so that a batch which
// many connections share is locked only briefly. Its operation points into the call.
type checkedCall struct {
	id uint64
	// err is set if the call is refused.
	err       error
	hosted    *hosted
	partition *topology.Group
	op        sink.Op
	whole     bool
	// A commit has a seat if its service is external, and otherwise its payload's digest.
	seat   *guard.Seat
	digest [sha256.Size]byte
}

// serviceFinder returns a call's service, if the caller may use it. It is given the call's place too.
type serviceFinder func(int, *apiv1.SinkCall) (*hosted, error)

// checkAll returns one for each call, in the room if that is enough. The room must be zero.
func (s *Server) checkAll(room []checkedCall, calls []*apiv1.SinkCall, p *parser, find serviceFinder) []checkedCall {
	checked, routes := slices.Grow(room[:0], len(calls))[:len(calls)], s.config.Caller.Map()
	for i, call := range calls {
		c := &checked[i]
		c.id = call.Id
		if c.hosted, c.err = find(i, call); c.err == nil {
			c.err = c.check(p, routes, call)
		}
	}
	return checked
}

func (c *checkedCall) check(p *parser, routes *topology.Map, call *apiv1.SinkCall) (err error) {
	c.whole = call.Commit.GetWholeReceipt() || call.Admit.GetWholeReceipt() || call.Settle.GetWholeReceipt()
	switch c.partition, err = c.hosted.prepare(p, routes, call, &c.op); {
	case err != nil || c.op.Kind != sink.Commit:
	case c.partition.External:
		c.seat, err = c.hosted.runner.Seat(&p.lastToken.value, call.Commit)
	default:
		c.digest = sha256.Sum256(c.op.Payload)
		c.op.PayloadDigest = c.digest[:]
	}
	return err
}
