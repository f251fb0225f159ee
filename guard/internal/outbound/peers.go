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
	// inUseKey has those of the values that the proxy sends.
	inUseKey = "\nin use"
	// tokenGrace is how long proxies keep a token that has expired. The control group may still ask for it, since
	// it recorded the token late, or its new leader's clock is behind.
	tokenGrace = time.Minute
)

// Peers sends a secret note to the service's other proxies. It returns their answers, and whether all gave one.
type Peers func(ctx context.Context, note []byte) (answers [][]byte, all bool)

// liveTokens has the tokens of all the service's proxies, and until when each is kept.
type liveTokens map[string]time.Time

// note gives each token's remaining life, since clocks differ.
func (k *Keeper) note() []byte {
	// A header in doubt may be another node's name, and would withhold its answers.
	isKeptBack := func(v value) bool { return v.entry().isHeaderInDoubt() && !k.records(v.entry()) }
	told := append(valuesOf(k.register.pinned), slices.DeleteFunc(k.values(), isKeptBack)...)
	lives := map[string]any{
		valuesKey: told, inUseKey: valuesOf(k.inUse(k.current.file)),
		rollKey: roll{From: k.id, Readers: k.recentReaders()},
	}
	for token, expiry := range k.live {
		lives[token] = time.Until(expiry)
	}
	text, _ := json.Marshal(lives) // Its types cannot fail.
	return text
}

// add reports whether it has kept a token that is new, or has a new life. Only expired ones are dropped.
func (l liveTokens) add(token string, life time.Duration) bool {
	now := time.Now()
	// A small gain may be only a note's time on its way, which must not keep a token going round for good.
	if life <= 0 || len(token) > maxToken || now.Add(life).Before(l[token].Add(tokenGrace/2)) {
		return false
	}
	l[token] = now.Add(life)
	maps.DeleteFunc(l, func(_ string, expiry time.Time) bool { return expiry.Before(now) })
	return true
}

// Hear takes a note from another proxy, and returns the answer. From then on its secrets are masked.
func (k *Keeper) Hear(note []byte) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	if r := rollOf(note); r.Asks {
		k.readers[r.From] = time.Now()
	} else if k.learn(note, true) {
		k.save() // A witness must still know after a restart.
	} else {
		k.remember() // It may have had the secret from an answer.
	}
	return k.note()
}

// learn reports whether the note had news. One that was told has its secrets in use kept for telling on.
func (k *Keeper) learn(note []byte, wasTold bool) (isNews bool) {
	var lives map[string]time.Duration
	var lists map[string][]value
	// Each takes the members of its own type.
	_, _ = json.Unmarshal(note, &lives), json.Unmarshal(note, &lists)
	isNews = wasTold && k.putFirst(lists[inUseKey])
	isNews = k.learnValues(lists[valuesKey]) || isNews
	for token, life := range lives {
		isNews = k.live.add(token, life) || isNews
	}
	if isNews {
		k.publish(k.current.file)
	}
	return isNews
}

// putFirst makes room among the former values, and reports whether any was new to them.
func (k *Keeper) putFirst(values []value) (isNews bool) {
	for _, v := range values {
		if !k.has(v) {
			k.formerValues, isNews = slices.Insert(k.formerValues, 0, v.entry()), true
		}
	}
	if len(k.formerValues) > maxFormerValues {
		k.heardValues = retire(k.heardValues, k.formerValues[maxFormerValues:], nil, maxHeardValues)
		k.formerValues = k.formerValues[:maxFormerValues]
	}
	return isNews
}

// learnValues reports whether any was new.
func (k *Keeper) learnValues(values []value) (isNews bool) {
	var excess []entry
	for _, v := range values {
		switch {
		case k.has(v), slices.Contains(k.register.pinned, v.entry()):
		case len(k.formerValues) < maxFormerValues:
			k.formerValues, isNews = append(k.formerValues, v.entry()), true
		default:
			excess, isNews = append(excess, v.entry()), isNews || !slices.Contains(k.heardValues, v.entry())
		}
	}
	k.heardValues = retire(k.heardValues, excess, nil, maxHeardValues)
	return isNews
}

// tell exchanges secrets with the other proxies, and reports whether all answered. It gives up the lock meanwhile.
func (k *Keeper) tell() (all bool) {
	if k.peers == nil {
		return true
	}
	note := k.note()
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), tellTimeout)
	answers, all := k.peers(ctx, note)
	cancel()
	k.mu.Lock()
	k.heard = k.heard || all || len(answers) > 0
	k.noteConsulted(answers)
	for _, answer := range answers {
		k.learn(answer, false)
	}
	if k.heard && k.uninformed {
		k.uninformed = false
		k.publish(k.current.file)
	}
	if !all {
		k.tellAt = time.Now().Add(tellAgain)
	}
	return all && !missesReader(append(answers, note))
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
