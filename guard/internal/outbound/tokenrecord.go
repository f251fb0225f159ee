package outbound

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// Witnesses can lose their disks or be replaced, so most of them may lack a token that has been sent. The control
// group therefore records a fingerprint of each, and news counts only if it says that none is missing.
// See journal/witnesses-of-secrets.md.

var errLacksToken = reason.Unavailable.Errorf("the upstream has been sent an OAuth token that this proxy cannot " +
	"learn, and so could not mask. Bring back the service's other nodes, wait until the token expires, " +
	"or end it at the upstream and run `rootfence service end-secrets`")

// fingerprintOfToken can be quick, since a token is no password. Clusters store these, so it must never change.
func fingerprintOfToken(token string) []byte {
	sum := sha256.Sum256([]byte("rootfence access token\n" + token))
	return sum[:16]
}

// isRefusal reports an answer of the control group that another try would get too.
func isRefusal(err error) bool { return errors.Is(err, reason.TooLarge) }

func (k *Keeper) recordsTokens() bool {
	return k.register.note != nil && k.current.subscription != nil && !k.isEndpoint
}

// recordToken follows a token's announcement, so that no proxy is asked for a text that only this one has.
// It reports whether the token may be sent, and gives up the lock meanwhile.
func (k *Keeper) recordToken(g *grant, token string, expiry time.Time) bool {
	if !k.recordsTokens() {
		return true
	}
	k.publish(k.current.file)
	k.save() // It must outlast this process too.
	ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
	defer cancel()
	answer, err := k.noteTokens(ctx, &apiv1.AccessTokens{
		Next: fingerprintOfToken(token), LifeMs: time.Until(expiry).Milliseconds(), Trace: traceOf(token),
	})
	if g.refusal = nil; isRefusal(err) {
		g.refusal = err
	}
	if err != nil {
		k.complaints.Do(func() { k.log.Warn("the cluster did not record a new OAuth token", "err", err) })
		return false
	}
	isFirst, isTraced := g.rejected == nil, answer.GetClusterVersion() != 0
	if !answer.GetAloneWithTokens() && (isFirst || isTraced) {
		// Other services' proxies hear of it only by asking.
		k.mu.Unlock()
		time.Sleep(newsWait)
		k.mu.Lock()
	}
	return true
}

// confirmTokens returns nil if the keeper has every token that is recorded. It gives up the lock meanwhile.
func (k *Keeper) confirmTokens(ctx context.Context) error {
	hasMetOAuth := k.current.file.settings[oauthURL] != "" || len(k.live) > 0 || k.register.hasTokens
	if !k.recordsTokens() || !hasMetOAuth {
		return k.confirmSiblings(ctx)
	}
	for hasAskedPeers := false; ; hasAskedPeers = true {
		tokens := &apiv1.AccessTokens{}
		for token := range k.live {
			tokens.Known = append(tokens.Known, fingerprintOfToken(token))
		}
		answer, err := k.noteTokens(ctx, tokens)
		if err != nil {
			return err
		}
		switch k.learnSiblings(answer); {
		case answer.GetMissing() == 0:
			k.recordAgainIfReleased(ctx, answer.GetReleasedTokens())
			return nil
		case hasAskedPeers:
			return errLacksToken
		}
		k.tell()
	}
}

// recordAgainIfReleased follows `service end-secrets`, so that a proxy which loses the present token can still tell.
// After an error, the next confirmation tries again. It gives up the lock meanwhile.
func (k *Keeper) recordAgainIfReleased(ctx context.Context, released [][]byte) {
	token := k.grant.token
	own := fingerprintOfToken(token)
	if slices.ContainsFunc(released, func(other []byte) bool { return bytes.Equal(other, own) }) {
		life := time.Until(k.grant.expiry)
		_, _ = k.noteTokens(ctx, &apiv1.AccessTokens{Next: own, LifeMs: life.Milliseconds() + 1, Trace: traceOf(token)})
	}
}

// noteTokens keeps trying until ctx ends, and gives up the lock meanwhile.
func (k *Keeper) noteTokens(ctx context.Context, tokens *apiv1.AccessTokens) (*apiv1.NoteSecretsResponse, error) {
	note := k.register.note
	k.mu.Unlock()
	defer k.mu.Lock()
	for failures := 1; ; failures++ {
		answer, err := note(ctx, &apiv1.NoteSecretsRequest{AccessTokens: tokens})
		if err == nil || isRefusal(err) || !pause.For(ctx, backoff.Delay(failures)) {
			return answer, err
		}
	}
}
