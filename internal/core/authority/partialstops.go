package authority

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A stop is partial if its root could not trace every carrier that may descend from the named one. It cuts those that
// it could trace, but it answers for no carrier. The leader goes on tracing, and then makes a second, whole stop.
//
// A partial stop stays pending, and so out of the archive, until the whole stop or the root's revoke is final.
// It always has a shared carrier, so it is never acknowledged early.

const (
	// tracePatience is how long another shard or the archive may delay a cut.
	tracePatience = time.Second
	retracePause  = time.Second
)

func partialKey(s *pb.StopCarrier) string { return string(s.Root) + string(s.Carrier) }

func (m *machine) isPartial(s *pb.StopCarrier) bool { return m.partialStops.Has(partialKey(s)) }

// partialStopOf returns the id of the partial stop that names the carrier, or "".
func (m *machine) partialStopOf(root ident.Root, named ident.Carrier) ident.Root {
	for _, ref := range m.peek(root).Stops {
		if !ref.Partial {
			continue
		}
		if of := m.peek(viewRoot(ref.Id)).GetStop(); of != nil && of.Named() == named {
			return viewRoot(ref.Id)
		}
	}
	return ""
}

// completion says how the cut stands that takes what a partial stop has missed. For any other cut, both are false.
func (m *machine) completion(of *pb.StopRecord) (pending, forced bool) {
	if !of.GetPartial() {
		return false, false
	}
	whole := m.answerToStop(viewRoot(of.Root), of.Named())
	if whole == "" {
		return true, false
	}
	return !m.peek(whole).Final, m.peek(whole).Forced
}

// noteCompletion puts another cut, which took what a partial stop had missed, into the bundle of that stop's incident.
func (m *machine) noteCompletion(whole ident.Root, order *pb.StopOrder, timeMs int64) {
	m.note(timeMs, order.Actor, audit.LateStop, whole.String(), order.Reason)
}

// checkNoneIsPartial refuses a list of cuts that would be signed as whole, while a stop in it is partial.
func (m *machine) checkNoneIsPartial(request *pb.ListCuts) (err error) {
	m.partialStops.Scan("", func(_ string, s *pb.StopCarrier) bool {
		root, named := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
		if !request.Exact || request.Tag != "" && request.Tag != audit.Tag(s.Order.Actor, s.Order.Reason) {
			return true
		}
		// A stop has no time once it has left for the archive, by when another cut has completed it.
		at := m.peek(cmp.Or(m.partialStopOf(root, named), root)).GetCut().GetTimeMs()
		if at == 0 && request.Tag != "" || at != 0 && request.SinceMs <= at && at < request.UntilMs {
			err = reason.Unavailable.Errorf("the stop of carrier %s has yet to find all its descendants; "+
				"try again once `rootfence revoke --carrier` is acknowledged", named)
		}
		return err == nil
	})
	return err
}

// familyToStop returns the carriers that a new stop takes, and the gaps that may hide more of them.
func (m *machine) familyToStop(s *pb.StopCarrier, brought []*pb.Descent) (*pb.CarrierSet, []ident.Carrier) {
	a, named := m.ancestryOf(ident.Root(s.Root)), ident.CarrierFromKey(s.Carrier)
	a.brought = brought
	family := a.family(named)
	return family, a.gapsAround(named, family)
}

// gapsOfStop finds none if no new stop is to be made.
func (m *machine) gapsOfStop(s *pb.StopCarrier) gapFinder {
	root, named := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
	return func(brought []*pb.Descent) (gaps []ident.Carrier) {
		if len(m.peek(root).GetAdopted()) > 0 && m.checkStop(root, named) == nil && m.answerToStop(root, named) == "" {
			_, gaps = m.familyToStop(s, brought)
		}
		return gaps
	}
}

func withAncestors(s *pb.StopCarrier, ancestors []*pb.Descent) *pb.StopCarrier {
	s = proto.CloneOf(s)
	s.Ancestors = ancestors
	return s
}

// traceBriefly gives the request with the ancestors that its root lacks, or without them if they take too long.
func (r *role) traceBriefly(s *pb.StopCarrier, done func(*pb.StopCarrier)) {
	isLate := false
	patience := r.after(tracePatience, func() {
		isLate = true
		done(s)
	})
	r.genealogist.mend(nil, r.gapsOfStop(s), func(ancestors []*pb.Descent) {
		if !isLate {
			r.timers.cancel(patience)
			done(withAncestors(s, ancestors))
		}
	})
}

// completeStops keeps trying to make the whole stop for each partial one, until none is left.
func (r *role) completeStops() {
	r.partialStops.Scan("", func(_ string, s *pb.StopCarrier) bool {
		r.completeStop(s)
		return true
	})
}

func (r *role) completeStop(asked *pb.StopCarrier) {
	key := partialKey(asked)
	s := r.partialStops.Get(key)
	if s == nil || r.completing[key] {
		return
	}
	r.completing[key] = true
	r.after(retracePause, func() {
		r.genealogist.mend(nil, r.gapsOfStop(s), func(ancestors []*pb.Descent) {
			r.Request(withAncestors(s, ancestors), func(proto.Message, error) {
				delete(r.completing, key)
				r.completeStop(s)
			})
		})
	})
}
