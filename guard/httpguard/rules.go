package httpguard

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/reason"
)

const (
	// MaxTimeout bounds the timeout that an operator may set.
	MaxTimeout = 24 * time.Hour
	// rebuildAfter is how soon settings that could not be used are tried again.
	rebuildAfter = time.Second
)

var (
	errQuery  = errors.New("the upstream's URL has a query, which is the agents' to set; give only the base URL")
	errEdited = errors.New("its upstream was edited in node.json, so no declaration applies; " +
		"give the new one to `rootfence service set --upstream`, and declare again what is true of it")
	errUnusable = reason.Unavailable.Errorf("this node cannot use the settings that the service's owner has made; " +
		"its log says why")
	errStale = reason.StaleView.Errorf("this proxy cannot tell whether its settings have changed; " +
		"try again, or try another node")
)

// rules is all of a proxy that settings can change. A request keeps the rules that it arrived under.
type rules struct {
	secrets    *outbound.Secrets
	upstream   *outbound.Upstream
	bases      bases
	headers    *headerRules
	parameters parameterRules
	timeout    time.Duration
	unfenced   *unfenced
	// resolver and jobs may be nil.
	resolver *resolver
	jobs     *apiv1.Jobs
	// setUpstream is the one that an operator has set, and place stands for it. Both are empty for the configuration's.
	setUpstream, place string
	// scopeEnd is what declared.CutPlace cuts off each permit's void scope.
	scopeEnd string
	// fingerprint stands for the upstream's URL, wherever that came from, and the tenant that the credential names.
	fingerprint string
	edited      func() bool
	// margin is how far a secret can reach beyond a byte that is part of it. It is 0 without a secret.
	margin int64
	// buffers has values of type *[]byte that are long enough for CopyMasked.
	buffers sync.Pool
}

// with returns the configuration as the settings change it.
func (c Config) with(s *apiv1.ProxySettings) Config {
	if set := s.GetUpstream(); set != "" && set != c.Upstream {
		c.Resolver = "" // It knows only the configuration's upstream.
	}
	c.Upstream, c.PublicURL = cmp.Or(s.GetUpstream(), c.Upstream), cmp.Or(s.GetPublicUrl(), c.PublicURL)
	c.Resolver, c.CredentialFile = cmp.Or(s.GetResolver(), c.Resolver), cmp.Or(s.GetCredentialFile(), c.CredentialFile)
	c.AllowHeaders = slices.Concat(c.AllowHeaders, s.GetAllowHeaders())
	c.VaryingHeaders = slices.Concat(c.VaryingHeaders, s.GetVaryingHeaders())
	c.AllowParameters = slices.Concat(c.AllowParameters, s.GetAllowParameters())
	c.Timeout = cmp.Or(time.Duration(s.GetTimeoutMs())*time.Millisecond, c.Timeout, DefaultTimeout)
	return c
}

// CheckSettings finds what no proxy could use. Only a proxy's own machine can check its credential file.
func CheckSettings(s *apiv1.ProxySettings) error {
	config := Config{}.with(s)
	for _, address := range []string{config.Upstream, config.Resolver, config.PublicURL} {
		switch u, err := outbound.ParseURL(address); {
		case address == "":
		case err != nil:
			return err
		case u.User != nil:
			return errors.New("a URL has a user or a password, which every node would store; use a credential file")
		case address == config.Upstream && u.RawQuery != "":
			return errQuery
		}
	}
	if config.CredentialFile != "" && !filepath.IsAbs(config.CredentialFile) {
		return errors.New("the credential file is read on the nodes' machines; give its absolute path there")
	}
	if config.Timeout > MaxTimeout {
		return fmt.Errorf("the timeout is %v; set at most %v", config.Timeout, MaxTimeout)
	}
	_, badHeader := newHeaderRules(config, nil)
	_, badParameter := newParameterRules(config.AllowParameters)
	return cmp.Or(badHeader, badParameter, checkJobs(s.GetJobs()))
}

func newRules(base Config, settings *apiv1.ProxySettings, keeper *outbound.Keeper) (*rules, error) {
	if err := CheckSettings(settings); err != nil {
		return nil, err
	}
	config := base.with(settings)
	secrets, err := keeper.Use(config.CredentialFile)
	if err != nil {
		return nil, fmt.Errorf("the upstream: %w", err)
	}
	if secrets.Signs() {
		config = config.withS3Headers()
	}
	upstream, err := outbound.NewWith(config.Upstream, secrets, config.Log)
	if err != nil {
		return nil, fmt.Errorf("the upstream: %w", err)
	}
	if upstream.URL.RawQuery != "" {
		return nil, errQuery
	}
	r := &rules{
		upstream: upstream, bases: bases{upstream.URL}, timeout: config.Timeout,
		jobs: settings.GetJobs(), margin: int64(max(upstream.LongestSecret()-1, 0)), secrets: secrets,
		setUpstream: settings.GetUpstream(), place: declared.Place(settings.GetUpstream()),
	}
	address := strings.TrimSuffix(upstream.URL.String(), "/")
	r.fingerprint, r.edited = fmt.Sprintf("%.6x", sha256.Sum256([]byte(address+secrets.Tenant()))), base.Edited
	if r.scopeEnd = r.place; len(settings.GetFormer()) > 0 {
		r.scopeEnd = declared.Moved + r.place
	}
	r.buffers.New = func() any { return new(make([]byte, bufferSize+r.margin)) }
	if r.headers, err = newHeaderRules(config, upstream.Credential); err != nil {
		return nil, err
	}
	r.headers.tenant = newNames(strings.Join(base.with(settings).AllowHeaders, " "))
	if r.unfenced, err = newUnfenced(upstream.URL, config); err != nil {
		return nil, err
	}
	if r.parameters, err = newParameterRules(config.AllowParameters); err != nil {
		return nil, err
	}
	if config.PublicURL != "" {
		public, err := outbound.ParseURL(config.PublicURL)
		if err != nil {
			return nil, fmt.Errorf("the public URL: %w", err)
		}
		r.bases = append(r.bases, public)
	}
	if config.Resolver != "" {
		endpoint, err := outbound.NewWith(config.Resolver, secrets, config.Log)
		if err != nil {
			return nil, fmt.Errorf("the resolver: %w", err)
		}
		r.resolver = &resolver{endpoint, upstream.Credential}
	}
	return r, nil
}

// liveRules follows the settings. While it cannot use them it refuses, so that no replica serves by older ones.
type liveRules struct {
	config     Config
	keeper     *outbound.Keeper
	building   sync.Mutex
	complaints rate.Sometimes
	last       atomic.Pointer[build]
	former     formerRules
}

// build is what came of some settings. Its rules are nil if they could not be used.
type build struct {
	settings *apiv1.ProxySettings
	rules    *rules
	at       time.Time
}

func newLiveRules(config Config) *liveRules {
	l := &liveRules{
		config: config, keeper: outbound.NewKeeper(config.Log.With("service", config.Service), config.Peers),
		complaints: rate.Sometimes{Interval: time.Minute},
	}
	l.last.Store(&build{})
	return l
}

// start builds the rules of the configuration alone.
func (l *liveRules) start() error {
	first, err := newRules(l.config, nil, l.keeper)
	l.last.Store(&build{rules: first})
	return err
}

func (l *liveRules) bySettings() (*rules, error) {
	if last := l.last.Load(); l.config.Settings == nil || last.rules != nil && last.settings == l.config.Settings() {
		return last.rules, nil
	}
	l.building.Lock()
	defer l.building.Unlock()
	next, settings := *l.last.Load(), l.config.Settings()
	changed := !proto.Equal(next.settings, settings)
	if changed || next.rules == nil && time.Since(next.at) >= rebuildAfter {
		var err error
		if next.rules, err = newRules(l.config, settings, l.keeper); err != nil && changed {
			l.config.Log.Error("the proxy refuses every request until it can use its settings",
				"service", l.config.Service, "err", err)
		}
		next.at = time.Now()
	}
	next.settings = settings
	l.last.Store(&next)
	if next.rules == nil {
		return nil, errUnusable
	}
	return next.rules, nil
}
