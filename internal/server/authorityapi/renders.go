package authorityapi

import "github.com/rootfence/rootfence/certificate"

// fewEpochs is the most that a call may name, and not be a part of a mass revoke.
const fewEpochs = 32

// renderPool has room for each of the certificates that may be made at once. Go has no priorities, and a shard's
// goroutine would queue for a processor behind all of a mass revoke's.
type renderPool chan *[]certificate.Entry

func newRenderPool(size int) renderPool {
	pool := make(renderPool, max(size, 1))
	for range cap(pool) {
		pool <- new([]certificate.Entry)
	}
	return pool
}

// poolFor keeps a call for a few certificates from waiting behind the calls for many.
func (a *Server) poolFor(certificates int) renderPool {
	if certificates > fewEpochs {
		return a.bulkRenders
	}
	return a.renders
}
