package outbound

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// An upstream may quote a token that another proxy of the service has sent it, and a bare one looks like any id.
// So a proxy tells the others of its token before it uses it, and learns theirs from their answers.

const (
	// tellTimeout is how long a first token waits for a peer that does not answer.
	tellTimeout = time.Second
	// tellAgain is the pause before another try, if one did not.
	tellAgain = 2 * time.Second
	// maxLiveTokens bounds what is searched for in every answer.
	maxLiveTokens = 32
)

// Peers sends a secret note to the service's other proxies. It returns their answers, and whether all gave one.
type Peers func(ctx context.Context, note []byte) (answers [][]byte, all bool)

// liveTokens has the tokens of all the service's proxies, and when each expires.
type liveTokens map[string]time.Time

// note gives each token's remaining life, since clocks differ.
func (l liveTokens) note() []byte {
	lives := map[string]time.Duration{}
	for token, expiry := range l {
		lives[token] = time.Until(expiry)
	}
	text, _ := json.Marshal(lives) // Its types cannot fail.
	return text
}

// add reports whether it has kept a token that is new. Those that expire first make room.
func (l liveTokens) add(token string, life time.Duration) bool {
	if _, known := l[token]; known || life <= 0 || len(token) > maxToken {
		return false
	}
	now := time.Now()
	l[token] = now.Add(life)
	maps.DeleteFunc(l, func(_ string, expiry time.Time) bool { return expiry.Before(now) })
	if len(l) > maxLiveTokens {
		delete(l, slices.MinFunc(slices.Collect(maps.Keys(l)), func(a, b string) int { return l[a].Compare(l[b]) }))
	}
	_, kept := l[token]
	return kept
}

// Hear takes a note from another proxy, and returns the answer. From then on its tokens are masked.
func (k *Keeper) Hear(note []byte) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.learn(note)
	return k.live.note()
}

func (k *Keeper) learn(note []byte) {
	var lives map[string]time.Duration
	_ = json.Unmarshal(note, &lives) // A proxy of an earlier release answers with nothing.
	isNews := false
	for token, life := range lives {
		isNews = k.live.add(token, life) || isNews
	}
	if isNews {
		k.publish(k.current.file, k.current.token)
	}
}

// tell exchanges tokens with the other proxies. It gives up the lock meanwhile.
func (k *Keeper) tell() {
	if k.peers == nil {
		return
	}
	note := k.live.note()
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), tellTimeout)
	answers, all := k.peers(ctx, note)
	cancel()
	k.mu.Lock()
	for _, answer := range answers {
		k.learn(answer)
	}
	if !all {
		k.tellAt = time.Now().Add(tellAgain)
	}
}

// tellIfDue tries again in the background.
func (k *Keeper) tellIfDue() {
	if k.tellAt.IsZero() || time.Now().Before(k.tellAt) {
		return
	}
	k.tellAt = time.Time{}
	go func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.tell()
	}()
}
