package providers

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Anyone can send what a node cannot check, so it fixes the bounds of only so many.
const uncheckedAtOnce, uncheckedPerSecond = maxOwed / 2, 1

// delivery is what a provider sent. Only Global Token Revocation has a body beside its token.
type delivery struct{ token, body string }

// key is that of the bounds of a delivery that could not be checked. It covers the signature, so only one who has
// the provider's own token can fix them, and nobody can do so before the provider has issued it.
func (d delivery) key(p *apiv1.Provider) []byte {
	return boundKey(sha256.Sum256(fmt.Appendf(nil, "unchecked %q %q %q", p.Name, strings.TrimSpace(d.token), d.body)))
}

// mayBeValid checks the claims, and not the signature. A token that comes before its time must get no bound yet.
func (d delivery) mayBeValid(p *apiv1.Provider) bool {
	if len(d.token) > maxToken {
		return false
	}
	token, err := jose.ParseSignedCompact(strings.TrimSpace(d.token), algorithms)
	c := &claims{}
	return err == nil && json.Unmarshal(token.UnsafePayloadWithoutVerification(), c) == nil &&
		c.check(p, time.Now()) == nil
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

func (a *allowance) covers(key []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.counted[string(key)] && a.limit.Allow() {
		if len(a.counted) == maxOwed {
			clear(a.counted)
		}
		a.counted[string(key)] = true
	}
	return a.counted[string(key)]
}
