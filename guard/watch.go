package guard

import (
	"context"
	"errors"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var errBetweenRoots = reason.Unavailable.Errorf(
	"this carrier's roots are fenced, and a rebind may still be under way; try again")

// IsFenced reports whether an error of CheckToken, or the cause of a Watch's end, says that every root of the
// carrier is fenced. The error is REVOKED if that is for good, and UNAVAILABLE while a rebind may still come.
func IsFenced(err error) bool {
	return reason.Of(err) == reason.Revoked || errors.Is(err, errBetweenRoots)
}

// CheckToken is Authenticate, and also refuses a carrier that is fenced. It asks the partition's leader, and
// writes nothing. Nil grants no authority. A fenced carrier's retry is still owed its first answer by Do.
func (g *Guard) CheckToken(ctx context.Context, text string) error {
	parsed, err := token.Parse(text)
	if err != nil {
		return err
	}
	answer, err := g.sink.CheckPermit(ctx, &apiv1.CheckPermitRequest{Token: text})
	if reason.Of(err) == reason.OutcomeUnknown {
		return reason.Unavailable.Errorf("the sink did not say whether the token is live; try again")
	}
	if err != nil {
		return err
	}
	if answer.Fenced {
		return errBetweenRoots
	}
	identifyCaller(ctx, parsed.Carrier)
	return nil
}

// Watch returns a context that ends with its parent, or within about 300 ms of when every root of the token's
// carrier is fenced. Its cause then satisfies IsFenced. A carrier that was rebound to a live root is not fenced.
//
// Tie to it whatever is held for an agent, and call stop when that is let go. Watches of one token share
// one check, and one that stops within 300 ms costs the sink nothing.
func (g *Guard) Watch(parent context.Context, token string) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	w := g.join(token)
	detach := context.AfterFunc(w.fenced, func() { cancel(context.Cause(w.fenced)) })
	return ctx, sync.OnceFunc(func() {
		detach()
		cancel(nil)
		g.watches.mu.Lock()
		defer g.watches.mu.Unlock()
		w.watchers--
	})
}

// watches has the tokens that are being watched. A forged token must not decide for the carrier that it names.
type watches struct {
	mu      sync.Mutex
	byToken map[string]*watch
}

type watch struct {
	fenced   context.Context
	watchers int
}

func (g *Guard) join(token string) *watch {
	g.watches.mu.Lock()
	defer g.watches.mu.Unlock()
	w := g.watches.byToken[token]
	if w == nil {
		fenced, evict := context.WithCancelCause(context.Background())
		w = &watch{fenced: fenced}
		if g.watches.byToken == nil {
			g.watches.byToken = map[string]*watch{}
		}
		g.watches.byToken[token] = w
		go g.awaitFence(token, w, evict)
	}
	w.watchers++
	return w
}

// awaitFence ends when the carrier is fenced, when nobody watches it, or when the guard closes.
func (g *Guard) awaitFence(token string, w *watch, evict context.CancelCauseFunc) {
	life := g.heartbeat.life
	for pause.For(life, heartbeatInterval) && !g.watches.forget(token, w, false) {
		if err := g.CheckToken(life, token); IsFenced(err) {
			g.watches.forget(token, w, true)
			evict(err)
			return
		}
	}
}

// forget removes the watch if it is over or has no watchers, and reports whether it did.
func (ws *watches) forget(token string, w *watch, over bool) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if over = over || w.watchers == 0; over {
		delete(ws.byToken, token)
	}
	return over
}
