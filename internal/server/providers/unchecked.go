package providers

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Anyone can send what a node cannot check, so it fixes the bounds of only so many.
const uncheckedAtOnce, uncheckedPerSecond = maxOwed / 2, 1

// A token that is stored counts as one more for each uncheckedUnit of its bytes.
const uncheckedUnit = 2 << 10

// delivery is what a provider sent. Only Global Token Revocation has a body beside its token.
type delivery struct {
	token, body string
	// bearer says that it is a request of Global Token Revocation.
	bearer bool
}

// key is that of the bounds of a delivery that could not be checked. It covers the signature, so only one who has
// the provider's own token can fix them, and nobody can do so before the provider has issued it.
func (d delivery) key(p *apiv1.Provider) []byte {
	return boundKey(sha256.Sum256(fmt.Appendf(nil, "unchecked %q %q %q", p.Name, strings.TrimSpace(d.token), d.body)))
}

// claimedID checks the claims, and not the signature. It returns "" if they are wrong: a token that comes before its
// time must get no bound yet.
func (d delivery) claimedID(p *apiv1.Provider) string {
	if len(d.token) > maxToken {
		return ""
	}
	token, err := jose.ParseSignedCompact(strings.TrimSpace(d.token), algorithms)
	c := &claims{}
	if err != nil || json.Unmarshal(token.UnsafePayloadWithoutVerification(), c) != nil ||
		c.check(p, time.Now()) != nil {
		return ""
	}
	return c.ID
}

// leaveUnchecked fixes the bounds of a delivery that the node cannot check now. The provider may be nil.
// It also stores an event's token, in case the retry is signed anew. A bearer token is a secret, and is never stored.
func (r *Receiver) leaveUnchecked(ctx context.Context, p *apiv1.Provider, d delivery) {
	if p == nil {
		return
	}
	id := d.claimedID(p)
	if id == "" {
		return
	}
	owed, text := debt{Key: d.key(p)}, strings.TrimSpace(d.token)
	if !d.bearer {
		token := sha256.Sum256(tokenName(p, id))
		owed.Unchecked = &pb.UncheckedEvent{Token: token[:], Text: []byte(text)}
	}
	if r.unchecked.covers(owed) {
		r.debts.incur(ctx, owed)
		if r.backlog.add(owed); owed.Unchecked != nil {
			r.config.Share(context.WithoutCancel(ctx), &pb.OwedBound{Digest: owed.Key, Unchecked: owed.Unchecked})
		}
	}
}

// leaveSigned fixes the bounds of an event whose signature a node without a lease can check. The retry then needs
// neither the first token nor its key, which the provider may replace meanwhile. The provider may be nil.
func (r *Receiver) leaveSigned(ctx context.Context, p *apiv1.Provider, d delivery) {
	if p == nil || d.bearer || d.claimedID(p) == "" {
		return
	}
	if s, err := r.readEvent(context.WithoutCancel(ctx), p, d.token); err == nil && s.kind != "" {
		r.debts.incur(ctx, debt{Key: s.signedKey(p)})
	}
}

// signedKey covers the URL of the keys, so it finds nothing that was checked by settings which have changed since.
func (s *signal) signedKey(p *apiv1.Provider) []byte {
	_, _, said := s.digests(p)
	return boundKey(sha256.Sum256(fmt.Appendf(nil, "signed %q %x", p.KeysUrl, said)))
}

// findUnchecked gives the signal the keys of its earlier deliveries that no node could check. One counts only if the
// provider has signed it, and it says the same: whoever guessed an id could otherwise have roots spared.
func (r *Receiver) findUnchecked(ctx context.Context, p *apiv1.Provider, c *cutter) error {
	// This node may have heard of a delivery that the keeper does not have yet.
	if err := r.BeforeRoot(ctx, c.keeper.To); err != nil {
		return err
	}
	state, err := relay.Ask(ctx, c.caller, &pb.FindSignal{Digest: c.digest, Token: c.token}, c.keeper)
	texts := state.GetUnchecked()
	for i, failure := range relay.Concurrently(len(texts), func(i int) error {
		return r.checkSameEvent(ctx, p, string(texts[i]), c.signal)
	}) {
		if failure == nil {
			c.signal.deliveryKeys = append(c.signal.deliveryKeys, delivery{token: string(texts[i])}.key(p))
		}
	}
	if len(texts) > 0 {
		return findRechecked(ctx, p, c)
	}
	return err
}

var errOtherEvent = errors.New("it is another event")

// readStored does not check the token's times, which were right when it came.
func (r *Receiver) readStored(ctx context.Context, p *apiv1.Provider, text string) (*signal, error) {
	c, err := r.verifySignature(ctx, p, text, eventType)
	if err != nil {
		return nil, err
	}
	return c.readEvents(p)
}

func (r *Receiver) checkSameEvent(ctx context.Context, p *apiv1.Provider, text string, s *signal) error {
	earlier, err := r.readStored(ctx, p, text)
	if err == nil && (earlier.id != s.id || !bytes.Equal(earlier.said, s.said)) {
		return errOtherEvent
	}
	return err
}

// allowance limits the deliveries that get bounds with no check of their signatures.
type allowance struct {
	limit *rate.Limiter

	mu sync.Mutex
	// counted has the recent keys, so that the retries of a few events do not use it up.
	counted map[string]bool
}

func newAllowance() *allowance {
	return &allowance{limit: rate.NewLimiter(uncheckedPerSecond, uncheckedAtOnce), counted: map[string]bool{}}
}

func (a *allowance) covers(d debt) bool {
	key, cost := d.Key, 1+len(d.Unchecked.GetText())/uncheckedUnit
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.counted[string(key)] && a.limit.AllowN(time.Now(), cost) {
		if len(a.counted) == maxOwed {
			clear(a.counted)
		}
		a.counted[string(key)] = true
	}
	return a.counted[string(key)]
}
