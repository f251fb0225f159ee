package authority

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// holdLapse is how long a hold outlasts its node's last word. A node that has stopped has lost its kept revokes, and
// their callers have been told to repeat them.
const holdLapse = 10 * time.Second

var errViewsHeld = reason.Unavailable.Errorf("no root may act until the revokes that came during the wait for the " +
	"archive have been made; try again, or have an operator run `rootfence status`")

// viewHolds prolongs a wait for the archive, until the nodes have made the revokes that they kept during it.
// A hold never stops roots that are acting.
type viewHolds struct {
	// until has the end of each node's hold. It is nil from the first view after a wait, and then takes no hold.
	until map[uint64]replica.Instant
}

// beginWait is also for a new leader, which cannot know whether the last one was waiting.
func (h *viewHolds) beginWait() {
	if h.until == nil {
		h.until = map[uint64]replica.Instant{}
	}
}

func (h *viewHolds) take(request *pb.HoldViews, now replica.Instant) {
	if request.Release {
		delete(h.until, request.Node)
	} else if h.until != nil {
		h.until[request.Node] = now + holdLapse
	}
}

// admit refuses what would let a root act, while a hold stands. Otherwise a view's renewal ends the wait.
func (h *viewHolds) admit(request proto.Message, now replica.Instant) error {
	switch request.(type) {
	case *pb.Renew, *pb.Authorize, *pb.Resume, *pb.Rebinds:
	default:
		return nil
	}
	for _, until := range h.until {
		if now < until {
			return errViewsHeld
		}
	}
	if _, renewsView := request.(*pb.Renew); renewsView {
		h.until = nil
	}
	return nil
}
