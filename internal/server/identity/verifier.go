// Package identity verifies the tokens of the OpenID Connect issuers that a cluster trusts.
//
// Invariants:
//   - No call waits for an issuer. Keys are fetched in the background, and a token that needs newer ones is refused
//     with UNAVAILABLE, which clients retry.
//   - Only trusts choose what is fetched. A token can at most bring the next fetch forward, to fetchGap after the last.
//   - An issuer that cannot be reached keeps the keys that it last published.
package identity

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// tick is how soon a node begins to follow a new trust's issuer.
	tick = 200 * time.Millisecond
	// maxVerdicts bounds the tokens whose verdicts are remembered.
	maxVerdicts = 8192
)

// Verifier implements control.Verifier.
type Verifier struct {
	state     func() *pb.ControlState
	followers atomic.Pointer[map[source]*follower]
	verdicts  atomic.Pointer[verdicts]
	doubted   doubts
}

// doubts has the time at which each token came that no known key has signed. Anyone can send such tokens, so it is
// emptied when it is full, which only puts off their refusal.
type doubts struct {
	mu    sync.Mutex
	since map[[sha256.Size]byte]time.Time
}

func (d *doubts) firstSeen(token [sha256.Size]byte) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, seen := d.since[token]; !seen {
		if d.since == nil || len(d.since) == maxVerdicts {
			d.since = map[[sha256.Size]byte]time.Time{}
		}
		d.since[token] = time.Now()
	}
	return d.since[token]
}

// verdicts spares most calls the check of a signature. It is dropped when it is full, and after each fetch of keys.
type verdicts struct {
	byQuestion sync.Map
	count      atomic.Int32
}

type question struct {
	stateVersion uint64
	token        [sha256.Size]byte
}

type verdict struct {
	who *access.Identity
	err error
}

// New returns a verifier for the trusts in a node's control state. It needs Run to be called too.
func New(state func() *pb.ControlState) *Verifier {
	v := &Verifier{state: state}
	v.followers.Store(&map[source]*follower{})
	v.forget()
	return v
}

func (v *Verifier) forget() { v.verdicts.Store(&verdicts{}) }

// Run follows the issuers of the current trusts until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	pause.Every(ctx, tick, func() {
		old, next := *v.followers.Load(), map[source]*follower{}
		for _, trust := range v.state().Trusts {
			next[sourceOf(trust)] = old[sourceOf(trust)]
		}
		for s, f := range next {
			if f == nil {
				life, stop := context.WithCancel(ctx)
				f = &follower{source: s, wanted: make(chan struct{}, 1), stop: stop}
				f.last.Store(&published{})
				running.Go(func() { f.run(life, v.forget) })
				next[s] = f
			}
		}
		v.followers.Store(&next)
		for s, f := range old {
			if next[s] == nil {
				f.stop()
			}
		}
	})
}

// known returns what a trust's issuer has published, and where to ask for a new fetch, which may be nil.
func (v *Verifier) known(trust *apiv1.Trust) (*published, chan<- struct{}) {
	if f := (*v.followers.Load())[sourceOf(trust)]; f != nil {
		return f.last.Load(), f.wanted
	}
	return &published{}, nil
}

// Verify implements control.Verifier.
func (v *Verifier) Verify(state *pb.ControlState, token string) (*access.Identity, error) {
	// The verdicts are loaded before the keys, so that none which rests on older keys outlives a fetch.
	memory, q := v.verdicts.Load(), question{state.Version, access.Hash(token)}
	if found, ok := memory.byQuestion.Load(q); ok {
		return found.(verdict).who, found.(verdict).err
	}
	who, err := v.verify(state.Trusts, token)
	if reason.Of(err) != reason.Unavailable {
		memory.byQuestion.Store(q, verdict{who, err})
		if memory.count.Add(1) == maxVerdicts {
			v.forget()
		}
	}
	return who, err
}

// SignIns returns the trusts that people can sign in with.
func (v *Verifier) SignIns() (list []*apiv1.SignIn) {
	for _, t := range v.state().Trusts {
		if !t.SignIn {
			continue
		}
		scopes := slices.Compact(slices.Sorted(slices.Values(append([]string{"openid"}, t.Scopes...))))
		s := &apiv1.SignIn{Trust: t.Name, Issuer: t.Issuer, ClientId: t.Audience, Scopes: scopes}
		if p, _ := v.known(t); p.CheckSignIn() == nil {
			s.AuthorizationUrl, s.TokenUrl = p.AuthorizationURL, p.TokenURL
		}
		list = append(list, s)
	}
	return list
}

// Problems returns lines for `rootfence status`.
func (v *Verifier) Problems(node string) (lines []string) {
	for _, t := range v.state().Trusts {
		if p, _ := v.known(t); p.err != nil {
			lines = append(lines, fmt.Sprintf("node %s cannot fetch the keys of trust %s: %v", node, t.Name, p.err))
		}
	}
	return lines
}
