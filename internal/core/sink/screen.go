package sink

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// Open permits are stored as one value, which a snapshot must be able to carry.
	// Live roots share half of it, so that a fence frees its root's share.
	maxPermitBytes     = 32 << 20
	maxOpenPermitsRoot = 1 << 13
)

// conditions are what holds for every operation of one request.
type conditions struct {
	view        slotRanges
	lowOnDisk   bool
	findReplays bool
}

// screen answers an operation that needs no entry, and otherwise returns the status 0. With
// that comes the authorizing root, if the operation would create an effect and not end one.
//
// It needs no quorum either, even on a deposed leader. It gives a lasting answer
// only from facts that no later entry can change: a settled row, or a key that
// is absent after its carrier has ended.
func (r *role) screen(op *Op, size int, at conditions) (ident.Root, Status) {
	if op.Kind == Check {
		return "", r.explainCheck(op, r.check(op, at.view))
	}
	if refusal := r.checkFreesKey(op); refusal != 0 {
		return "", refusal
	}
	if op.Kind != Commit && op.Kind != Admit {
		return "", 0
	}
	s := r.rootsOf(op.Carrier)
	root, refusal := r.authorize(s, at.view)
	switch {
	case refusal != 0:
	case at.lowOnDisk:
		refusal = lowOnDisk
	case op.Kind == Admit && !r.hasRoomForPermit(root, size):
		refusal = overloaded
	case !at.findReplays || !r.recallKey(op, s) || r.result.Row.Outcome.FreesKey():
		return root, 0
	}
	r.result = Result{}
	digest := op.digest()
	switch status := r.known(op, s, &digest); status {
	case 0:
		return root, refusal
	case Permitted: // It may have been settled meanwhile, which only the log can tell.
		return "", 0
	case keyReused:
		if r.permits.find(op.Carrier, op.Key) != nil { // That permit may have failed meanwhile, which frees the key.
			return "", inProgress
		}
		return "", status
	default:
		return "", status
	}
}

// hasRoomForPermit estimates the root's other permits at this one's size. That matters only to a root near its share.
func (r *role) hasRoomForPermit(root ident.Root, size int) bool {
	own := len(r.permits.byRoot[root]) + r.reserved.byRoot[root]
	used := r.permits.bytes + r.reserved.bytes
	return own < maxOpenPermitsRoot && share.Fits(size, own*size, used, maxPermitBytes) &&
		share.Fits(size, own*size, used-r.permits.fencedBytes, maxPermitBytes/2)
}

// reservations counts the permits that are on their way into the log.
type reservations struct {
	byRoot map[ident.Root]int
	bytes  int
}

// change does nothing without a root.
func (r *reservations) change(root ident.Root, permits, size int) {
	if root == "" {
		return
	}
	r.bytes += permits * size
	r.byRoot[root] += permits
	if r.byRoot[root] == 0 {
		delete(r.byRoot, root)
	}
}
