package outbound

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"
)

// An upstream may quote a secret long after it was replaced, and it may be replaced while the proxy is down.
// So each is stored before its first use.

// Store keeps a secret note over a restart. Load returns nil if there is none.
type Store interface {
	Load() ([]byte, error)
	Save(note []byte) error
}

// value is an entry, as it is stored or told.
type value struct {
	Name   string `json:"name"`
	Text   string `json:"text"`
	Secret bool   `json:"secret"`
	// Short is set for a short secret, except by release 0.6.0 and earlier ones. Those kept placeholders such as "test"
	// for good, and never searched for them.
	Short bool `json:"short,omitempty"`
}

func (v value) entry() entry {
	if e := (entry{v.Name, v.Text, secret}); v.Secret && (v.Short || !e.isShortSecret()) {
		return e
	}
	return entry{v.Name, v.Text, unmarked}
}

// has reports whether the value is among those that are masked and told.
func (k *Keeper) has(v value) bool {
	return slices.ContainsFunc(k.values(), func(own value) bool { return own.entry() == v.entry() })
}

type stored struct {
	Values []value    `json:"values"`
	Heard  []value    `json:"heard,omitempty"`
	Pinned []value    `json:"pinned,omitempty"`
	Tokens liveTokens `json:"tokens"`
	// Uninformed marks a note that has only what other proxies have told this one.
	Uninformed bool `json:"uninformed,omitempty"`
}

// values returns those that are masked, the newest first.
func (k *Keeper) values() []value {
	return valuesOf(slices.Concat(k.current.file.hidden(), k.inURL, k.formerValues))
}

func valuesOf(entries []entry) (all []value) {
	for _, e := range entries {
		all = append(all, value{e.name, e.value, e.kind == secret, e.isShortSecret()})
	}
	return all
}

// Recall masks what the store has, and stores each secret from now on. It comes before any other call.
func (k *Keeper) Recall(store Store) error {
	if k.store = store; store == nil {
		return nil
	}
	note, err := k.store.Load()
	if err != nil || note == nil {
		k.uninformed = k.peers != nil
		return err
	}
	var s stored
	if err := json.Unmarshal(note, &s); err != nil {
		return fmt.Errorf("reading the former secrets: %w", err)
	}
	for _, v := range s.Values {
		k.formerValues = append(k.formerValues, v.entry())
	}
	for _, v := range s.Heard {
		k.heardValues = append(k.heardValues, v.entry())
	}
	for _, v := range s.Pinned {
		k.register.pinned = append(k.register.pinned, v.entry())
	}
	maps.Copy(k.live, s.Tokens)
	k.uninformed = s.Uninformed && k.peers != nil
	k.publish(file{})
	return nil
}

// remember leaves the credential in force if it cannot be stored, since the one before it may have been ended.
func (k *Keeper) remember() {
	if !k.uninformed {
		k.save()
	}
}

func (k *Keeper) save() {
	if k.store == nil || k.saved == k.current || time.Since(k.failedAt) < tellAgain {
		return
	}
	// Its types cannot fail.
	note, _ := json.Marshal(stored{
		k.values(), valuesOf(k.heardValues), valuesOf(k.register.pinned), k.live, k.uninformed,
	})
	if err := k.store.Save(note); err != nil {
		k.failedAt = time.Now()
		k.log.Error("the credential could not be noted, so a restart may forget to mask it", "err", err)
		return
	}
	k.saved = k.current
}
