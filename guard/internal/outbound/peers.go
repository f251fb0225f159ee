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
// They exchange their files' secrets too, since a new node has not seen the former ones.

const (
	// tellTimeout is how long a first token waits for a peer that does not answer.
	tellTimeout = time.Second
	// tellAgain is the pause before another try, if one did not.
	tellAgain = 2 * time.Second
	// firstPatience is how long a proxy that has just started goes on trying to hear from any other.
	firstPatience = 3 * time.Second
	// valuesKey stands among a note's tokens. It can be none, and earlier releases pass over it.
	valuesKey = "\nvalues"
	// maxLiveTokens bounds what is searched for in every answer.
	maxLiveTokens = 32
)

// Peers sends a secret note to the service's other proxies. It returns their answers, and whether all gave one.
type Peers func(ctx context.Context, note []byte) (answers [][]byte, all bool)

// liveTokens has the tokens of all the service's proxies, and when each expires.
type liveTokens map[string]time.Time

// note gives each token's remaining life, since clocks differ.
func (k *Keeper) note() []byte {
	// A header in doubt may be another node's name, and would withhold its answers.
	isHeaderInDoubt := func(v value) bool { return !v.Secret && v.Name != inPath }
	told := append(valuesOf(k.register.pinned), k.values()...)
	lives := map[string]any{valuesKey: slices.DeleteFunc(told, isHeaderInDoubt)}
	for token, expiry := range k.live {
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

// Hear takes a note from another proxy, and returns the answer. From then on its secrets are masked.
func (k *Keeper) Hear(note []byte) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.learn(note)
	return k.note()
}

func (k *Keeper) learn(note []byte) {
	var lives map[string]time.Duration
	var lists map[string][]value
	// Each takes the members of its own type.
	_, _ = json.Unmarshal(note, &lives), json.Unmarshal(note, &lists)
	isNews := k.learnValues(lists[valuesKey])
	for token, life := range lives {
		isNews = k.live.add(token, life) || isNews
	}
	if isNews {
		k.publish(k.current.file, k.current.token)
	}
}

// learnValues reports whether any was new.
func (k *Keeper) learnValues(values []value) (isNews bool) {
	var excess []entry
	for _, v := range values {
		switch {
		case slices.Contains(k.values(), v):
		case len(k.formerValues) < maxFormerValues:
			k.formerValues, isNews = append(k.formerValues, v.entry()), true
		default:
			excess, isNews = append(excess, v.entry()), isNews || !slices.Contains(k.heardValues, v.entry())
		}
	}
	k.heardValues = retire(k.heardValues, excess, nil, maxHeardValues)
	return isNews
}

// tell exchanges secrets with the other proxies, and reports which answered. It gives up the lock meanwhile.
func (k *Keeper) tell() (some, all bool) {
	if k.peers == nil {
		return false, true
	}
	note := k.note()
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), tellTimeout)
	answers, all := k.peers(ctx, note)
	cancel()
	k.mu.Lock()
	k.heard = k.heard || all || len(answers) > 0
	for _, answer := range answers {
		k.learn(answer)
	}
	if k.heard && k.uninformed {
		k.uninformed = false
		k.publish(k.current.file, k.current.token)
	}
	if !all {
		k.tellAt = time.Now().Add(tellAgain)
	}
	return len(answers) > 0, all
}

// Informed reports that no secret may be lacking. Until then it asks the peers and the cluster, and may wait for them.
func (k *Keeper) Informed() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current.doubt != nil {
		k.tellIfDue()
		k.await(k.catchingUp)
		k.await(k.noteIfDue())
	}
	return k.current.doubt == nil
}

// tellIfDue works in the background.
func (k *Keeper) tellIfDue() {
	if k.peers == nil || k.catchingUp != nil || k.tellAt.IsZero() || time.Now().Before(k.tellAt) {
		return
	}
	k.tellAt = time.Time{}
	done := make(chan struct{})
	if !k.heard {
		k.catchingUp = done
	}
	go func() {
		defer close(done)
		k.mu.Lock()
		defer k.mu.Unlock()
		// Its links may not be up yet.
		began := time.Now()
		for k.tell(); !k.heard && !k.hasTried && time.Since(began) < firstPatience; k.tell() {
			k.mu.Unlock()
			time.Sleep(lookEvery)
			k.mu.Lock()
		}
		k.hasTried, k.catchingUp = true, nil
	}()
}
