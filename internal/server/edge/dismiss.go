package edge

import (
	"context"
	"net/http"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// Many balancers leave open connections alone when an edge stops being ready. So an edge that stays cut off ends its
// callers' connections itself, once their calls are answered, and the balancer gives the next ones to another edge.

const (
	// dismissAfter is well past silenceLimit, so that balancers have noticed, and an edge that was only busy for a
	// moment does not have all its callers shake hands again.
	dismissAfter    = 5 * time.Second
	dismissInterval = time.Second
)

var errCutOff = reason.Unavailable.Errorf("this edge is cut off from the nodes; connect again, or use another edge")

func (u *uplink) staysCutOff() bool { return u.silence() > dismissAfter }

// dismissWhileCutOff is for the connections that the API has taken from net/http. It returns when ctx ends.
func (u *uplink) dismissWhileCutOff(ctx context.Context, dismiss func(why error)) {
	pause.Every(ctx, dismissInterval, func() {
		if u.staysCutOff() {
			dismiss(errCutOff)
		}
	})
}

// closingWhileCutOff is for the connections that net/http serves. An upgrade needs the header for itself.
func (u *uplink) closingWhileCutOff(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if u.staysCutOff() && r.Header.Get("Upgrade") == "" {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}
