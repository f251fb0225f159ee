package record

import "iter"

// Stop is an operator's stop of one carrier and its descendants. The drill rebinds none of them.
type Stop struct {
	Carrier                     CarrierID
	Due, Sent, Acked, Certified Time
	// ID is the stop's own. It is empty, like Final, if the revoke of the carrier's root came first.
	ID, Final string
}

// Finish is a carrier's word that its work has ended.
type Finish struct {
	Request
	Carrier CarrierID
	Answer  Answer
}

// Respawn is the answer to a finished carrier's spawn, sent again as for a job that is delivered twice.
type Respawn struct {
	Of      CarrierID
	Address string
}

// StopsOf yields the stops that name the carrier or one of its ancestors.
func (r *Record) StopsOf(id CarrierID) iter.Seq[*Stop] {
	return func(yield func(*Stop) bool) {
		for at := id; len(r.Stops) > 0 && at != NoCarrier; at = r.Carriers.At(at).Parent {
			if stop := r.Stops[at]; stop != nil && !yield(stop) {
				return
			}
		}
	}
}

// Stopped returns when a stop that takes the carrier was first asked for, and first acknowledged. Either may be Never.
func (r *Record) Stopped(id CarrierID) (sent, acked Time) {
	sent, acked = Never, Never
	for stop := range r.StopsOf(id) {
		sent, acked = min(sent, OrNever(stop.Sent)), min(acked, OrNever(stop.Acked))
	}
	return sent, acked
}
