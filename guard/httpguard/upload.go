package httpguard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/internal/wire/onloop"
	"github.com/rootfence/rootfence/reason"
)

// An agent has uploadTimeout for each uploadStep bytes of a large body.
const (
	uploadStep    = 256 << 10
	uploadTimeout = 30 * time.Second
)

var errTooLarge = reason.TooLarge.Errorf("the body has more than %d bytes; send less", MaxBody)

// upload reads an agent's body, and stores what it reads. A fenced carrier's is not stored.
type upload struct {
	*handler
	w    http.ResponseWriter
	r    *http.Request
	call *call
	// tokens searches the body, and its content if that is decoded.
	tokens *tokenSearch
	// sum, if set, takes all that is read. hasEnded says that the body has no more.
	sum      hash.Hash
	hasEnded bool
	// read counts the bytes, and renewAt is the count at which the agent gets more time.
	read, renewAt int64
	// stopWatching is set once the token has been checked.
	stopWatching func()

	mu sync.Mutex
	// fenced is why nothing is stored any more, and err why nothing is read.
	fenced, err error
}

func (u *upload) Read(p []byte) (int, error) {
	if err := u.failure(); err != nil {
		return 0, err
	}
	n, err := u.r.Body.Read(p)
	if u.sum != nil {
		u.sum.Write(p[:n])
	}
	u.read, u.hasEnded = u.read+int64(n), err != nil
	if u.read > spool.Small {
		// Room is shared out by root, so a caller must prove a live one before it takes any.
		u.checkToken()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err == nil {
		u.err = u.store(p[:n], err)
	}
	return n, cmp.Or(u.err, err)
}

func (u *upload) failure() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.err
}

func (u *upload) store(part []byte, readErr error) error {
	switch {
	case readErr != nil && readErr != io.EOF: //nolint:errorlint // A wrapped EOF is a body that ends too soon.
		return reason.Invalid.Errorf("the body did not arrive whole (%v); send it again", readErr)
	case u.read > MaxBody:
		return errTooLarge
	case readErr == nil:
		renewDeadline(u.w, u.read, &u.renewAt)
	}
	if u.fenced != nil {
		return nil //nolint:nilerr // It is read only for its digest.
	}
	if _, err := u.call.body.Write(part); errors.Is(err, spool.ErrNoDirectory) {
		return reason.Unavailable.Errorf("the request was not sent: at this node, %v", err)
	} else if err != nil {
		return reason.Overloaded.Errorf("the request was not sent, since %v; send fewer large bodies at once", err)
	}
	return nil
}

// renewDeadline gives an agent more time once it has sent more than renewAt bytes.
func renewDeadline(w http.ResponseWriter, read int64, renewAt *int64) {
	if read <= *renewAt {
		return
	}
	*renewAt = read + uploadStep
	// A server that has no deadlines sets no limit.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
}

// checkToken asks the sink once, and from then on watches for a fence.
func (u *upload) checkToken() {
	if u.stopWatching != nil {
		return
	}
	onloop.Leave(u.r.Context())
	u.stopWatching = func() {}
	if err := u.guard.CheckToken(u.r.Context(), u.call.effect.Token); guard.IsFenced(err) {
		u.evict(err)
	} else if err != nil {
		u.err = err
	} else {
		u.stopWatching = u.onFence(u.call.effect.Token, u.evict)
	}
}

// evict frees the body's room. The rest is read only if the key has been used, since its digest may be owed a replay.
func (u *upload) evict(cause error) {
	u.mu.Lock()
	u.fenced = cause
	u.call.body.Forget()
	u.mu.Unlock()
	if errors.Is(cause, reason.Revoked) && !u.call.keyless {
		probe := u.call.effect
		probe.PayloadDigest = make([]byte, sha256.Size)
		never := func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
			return guard.Result{}, guard.NotDone(cause)
		}
		if _, err := u.effects.Do(u.r.Context(), probe, never); !errors.Is(err, reason.Revoked) {
			return
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.err = cmp.Or(u.err, cause)
	_ = http.NewResponseController(u.w).SetReadDeadline(time.Now())
}

// onFence calls evict when the token's carrier is fenced. Once stop has returned, evict is not running and never will.
func (h *handler) onFence(token string, evict func(cause error)) (stop func()) {
	ctx, unwatch := h.guard.Watch(context.Background(), token)
	ended := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(ended)
		if cause := context.Cause(ctx); guard.IsFenced(cause) {
			evict(cause)
		}
	})
	return func() {
		unwatch()
		<-ended
	}
}
