package sink

import "github.com/rootfence/rootfence/internal/wire/codec"

// Twins are effects that an upstream cannot tell apart, because they have one idempotency key there: those of
// carriers with the same birth root's id, in any epoch, that have the same key and payload. They share a partition.
// An upstream refuses a twin while the first still runs, in words that differ from API to API. So an exclusive
// admission waits here instead, until the other has its answer or its end.

type twinID struct{ birthName, key, digest string }

func twinOf(admit *Op) twinID {
	return twinID{admit.Carrier.Birth.Name(), codec.View(admit.Key), codec.View(admit.PayloadDigest)}
}

// awaitsTwin reports whether an admission must wait.
func (ps *permits) awaitsTwin(admit *Op) bool {
	if !admit.Exclusive {
		return false
	}
	twin := ps.unanswered[twinOf(admit)]
	if twin != nil {
		ps.contest(twin)
	}
	return twin != nil
}

// admitTwins is for a permit that has its upstream's answer, or has closed.
func (ps *permits) admitTwins(p *permit) {
	if !p.exclusive {
		return
	}
	if twin := twinOf(p.admit()); ps.unanswered[twin] == p {
		delete(ps.unanswered, twin)
	}
}

// setAdmitsTwins marks a permit's stored report of an answer that has no body, or had no room. From version 5.
// Twins waited after such an answer before, and a checkpoint must tell which it was.
func (o *Op) setAdmitsTwins() { o.Exclusive = true }

func (o *Op) admitsTwins() bool { return len(o.Payload) > 0 || o.Exclusive }
