package httpguard

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/onloop"
)

const (
	// rebuildAfter is how soon settings that could not be used are tried again.
	rebuildAfter = time.Second
	// maxCredentials is how many credentials a proxy remembers, for the open permits of their time.
	maxCredentials = 16
)

// liveRules follows the settings and the credential. While it cannot use the settings it refuses,
// so that no replica serves by older ones.
type liveRules struct {
	config Config
	keeper *outbound.Keeper
	// secrets is the keeper's Current, or its Followed for a former upstream.
	secrets    func() *outbound.Secrets
	complaints rate.Sometimes
	last       atomic.Pointer[build]
	former     formerRules

	building sync.Mutex
	// credentials has the ones that have been in force, newest first. It needs building.
	credentials []usedCredential
}

type usedCredential struct {
	identity string
	secrets  *outbound.Secrets
}

// build is what came of some settings. Its rules are nil if they could not be used.
type build struct {
	settings *apiv1.ProxySettings
	edited   bool
	rules    *rules
	at       time.Time
}

func newLiveRules(config Config) *liveRules {
	l := &liveRules{
		config: config, keeper: outbound.NewKeeper(config.Log.With("service", config.Service), config.Peers),
		complaints: rate.Sometimes{Interval: time.Minute},
	}
	l.secrets = l.keeper.Current
	l.last.Store(&build{})
	return l
}

// start builds the rules of the configuration alone.
func (l *liveRules) start() error {
	first, err := l.newRules(nil, false)
	l.last.Store(&build{rules: first})
	if err == nil || l.config.Settings == nil {
		return err
	}
	// The settings, which are not known yet, may have replaced the credential file. The rest must be right.
	if _, err := newRules(l.config, origin{secrets: &outbound.Secrets{}}); err != nil {
		return err
	}
	l.config.Log.Warn("the proxy refuses every request, unless its settings name another credential file",
		"service", l.config.Service, "err", err)
	return nil
}

// newRules reads the credential file that the settings name. Its caller is the only one that builds.
func (l *liveRules) newRules(settings *apiv1.ProxySettings, edited bool) (*rules, error) {
	config, _ := l.config.with(settings, edited)
	secrets, err := l.keeper.Use(config.Upstream, config.CredentialFile)
	if err != nil {
		return nil, fmt.Errorf("the upstream: %w", err)
	}
	r, err := newRules(l.config, origin{settings, edited, secrets})
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(l.credentials, func(c usedCredential) bool { return c.identity == r.identity })
	l.credentials = slices.Insert(others[:min(len(others), maxCredentials-1)], 0, usedCredential{r.identity, secrets})
	return r, nil
}

// current returns the rules for the present settings and credential.
func (l *liveRules) current() (*rules, error) {
	r, err := l.bySettings()
	if err != nil || r.secrets == l.secrets() {
		return r, err
	}
	l.building.Lock()
	defer l.building.Unlock()
	next := *l.last.Load()
	if next.rules != nil && next.rules.secrets == r.secrets {
		renewed, err := l.newRules(next.settings, next.edited)
		if err != nil {
			l.complaints.Do(func() {
				l.config.Log.Error("the changed credential cannot be used, so the last stays in force",
					"service", l.config.Service, "err", err)
			})
			return next.rules, nil
		}
		next.rules = renewed
		l.last.Store(&next)
	}
	if next.rules == nil {
		return nil, errUnusable
	}
	return next.rules, nil
}

// currentFor is current for a request that may be on a loop, which it leaves unless the rules are at hand.
func (l *liveRules) currentFor(call *onloop.Call) (*rules, error) {
	if call.IsOnLoop() {
		if r := l.built(); r != nil && r.secrets == l.keeper.CurrentAtOnce() {
			return r, nil
		}
		call.Leave()
	}
	return l.current()
}

// hasSettings is the configuration's Current for such a request.
func (l *liveRules) hasSettings(call *onloop.Call) bool {
	if call.IsOnLoop() && call.HasSettings() {
		return true
	}
	call.Leave()
	return l.config.Current()
}

// built returns nil unless the present settings have their rules.
func (l *liveRules) built() *rules {
	if last := l.last.Load(); last.settings == l.settings() && last.edited == l.config.Edited() {
		return last.rules
	}
	return nil
}

func (l *liveRules) bySettings() (*rules, error) {
	if r := l.built(); r != nil {
		return r, nil
	}
	l.building.Lock()
	defer l.building.Unlock()
	next, settings, edited := *l.last.Load(), l.settings(), l.config.Edited()
	changed := !proto.Equal(next.settings, settings) || next.edited != edited
	if changed || next.rules == nil && time.Since(next.at) >= rebuildAfter {
		var err error
		if next.rules, err = l.newRules(settings, edited); err != nil && changed {
			l.config.Log.Error("the proxy refuses every request until it can use its settings",
				"service", l.config.Service, "err", err)
		}
		next.at = time.Now()
	}
	next.settings, next.edited = settings, edited
	l.last.Store(&next)
	if next.rules == nil {
		return nil, errUnusable
	}
	return next.rules, nil
}

func (l *liveRules) settings() *apiv1.ProxySettings {
	if l.config.Settings == nil {
		return nil
	}
	return l.config.Settings()
}

// withEarlierCredential returns some rules as they are with a credential that this process has used, or nil.
func (l *liveRules) withEarlierCredential(r *rules, identity string) *rules {
	l.building.Lock()
	defer l.building.Unlock()
	if made, ok := r.byIdentity.Load(identity); ok {
		return made.(*rules)
	}
	at := slices.IndexFunc(l.credentials, func(c usedCredential) bool { return c.identity == identity })
	if at < 0 {
		return nil
	}
	made, err := newRules(l.config, origin{r.settings, r.edited, l.credentials[at].secrets})
	if err != nil {
		return nil
	}
	r.byIdentity.Store(identity, made)
	return made
}

// forQuestion returns some rules with their credential as it may be sent now.
func (l *liveRules) forQuestion(r *rules) (*rules, error) {
	last := cmp.Or(r.lent.Load(), r)
	secrets, err := l.keeper.Lend(last.secrets)
	if err != nil || secrets == last.secrets {
		return last, err
	}
	made, err := newRules(l.config, origin{r.settings, r.edited, secrets})
	r.lent.Store(made)
	return made, err
}

// refresh readies a call that has waited, for its body or for a redirect, to be sent with the present credential.
func (h *handler) refresh(c *call) error {
	now, err := h.live.currentFor(h.onLoop)
	if err = cmp.Or(h.live.checkUnchanged(h.rules, h.onLoop), err); err != nil || now == c.sender {
		return err
	}
	if now.place != h.place || !now.upstream.CanStandFor(h.upstream.Credential) {
		return errChanged
	}
	c.sender = now
	return now.secrets.CheckMasksAllFor(h.onLoop)
}

// checkUnchanged refuses a request whose body has outlasted the settings that it arrived under.
func (l *liveRules) checkUnchanged(r *rules, call *onloop.Call) error {
	if !l.hasSettings(call) {
		return errStale
	}
	byOperator := func(s *apiv1.ProxySettings) *apiv1.ProxySettings {
		own := &apiv1.ProxySettings{}
		proto.Merge(own, s)
		own.FormerHeaders, own.ConfiguredHeaders = nil, nil
		return own
	}
	if now := l.settings(); now != l.last.Load().settings || l.last.Load().rules != r {
		if !proto.Equal(byOperator(now), byOperator(r.settings)) {
			return errChanged
		}
	}
	return nil
}
