package httpguard

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/reason"
)

// MaxTimeout bounds the timeout that an operator may set.
const MaxTimeout = 24 * time.Hour

var (
	errQuery  = errors.New("the upstream's URL has a query, which is the agents' to set; give only the base URL")
	errEdited = errors.New("its upstream was edited in node.json, so no declaration, resolver or job's status " +
		"applies; give the new one to `rootfence service set --upstream`, and say again what is true of it")
	errNoStatuses = errors.New("its upstream has changed, so no job ends; give the --job flags to " +
		"`rootfence service set` again, or withdraw them with --replace")
	errUnusable = reason.Unavailable.Errorf("this node cannot use the settings that the service's owner has made; " +
		"its log says why")
	errChanged = reason.StaleView.Errorf("the service's settings changed while this request arrived; send it again")
	errStale   = reason.StaleView.Errorf("this proxy cannot tell whether its settings have changed; " +
		"try again, or try another node")
)

// rules is all of a proxy that settings can change. A request keeps the rules that it arrived under.
type rules struct {
	origin
	upstream   *outbound.Upstream
	bases      bases
	headers    *headerRules
	parameters parameterRules
	timeout    time.Duration
	unfenced   *unfenced
	// resolver and jobs may be nil.
	resolver *resolver
	jobs     *apiv1.Jobs
	jobEnds  jobEnds
	// place stands for the upstream. It is empty for the one that the service's configuration began with.
	place string
	// moved says that the service has had an upstream at another place.
	moved bool
	// fingerprint stands for the upstream's URL, wherever that came from, and the tenant that the credential names.
	fingerprint string
	// identity stands for the whole credential, and byIdentity has these *rules with each earlier one that was needed.
	identity   string
	byIdentity sync.Map
	// plainAddressee is the text of an addressee that has only those two.
	plainAddressee string
	// lent is what forQuestion has last made of these rules, or nil.
	lent atomic.Pointer[rules]
	// margin is how far a secret can reach beyond a byte that is part of it. It is 0 without a secret.
	margin int64
	// buffers has values of type *[]byte that are long enough for CopyMasked.
	buffers sync.Pool
}

// origin is what rules are made from, besides the configuration.
type origin struct {
	settings *apiv1.ProxySettings
	// edited is what Config.Edited has said.
	edited  bool
	secrets *outbound.Secrets
}

// with returns the configuration as the settings change it, and the jobs.
func (c Config) with(set *apiv1.ProxySettings, edited bool) (Config, *apiv1.Jobs) {
	s := declared.InForce(&apiv1.ProxySettings{
		Upstream: c.Upstream, PublicUrl: c.PublicURL, Resolver: c.Resolver, CredentialFile: c.CredentialFile,
		AllowHeaders: c.AllowHeaders, VaryingHeaders: c.VaryingHeaders, AllowParameters: c.AllowParameters,
	}, set, edited)
	c.Upstream, c.PublicURL, c.Resolver, c.CredentialFile = s.Upstream, s.PublicUrl, s.Resolver, s.CredentialFile
	c.AllowHeaders, c.VaryingHeaders, c.AllowParameters = s.AllowHeaders, s.VaryingHeaders, s.AllowParameters
	c.Timeout = cmp.Or(time.Duration(s.TimeoutMs)*time.Millisecond, c.Timeout, DefaultTimeout)
	return c, s.Jobs
}

// CheckSettings finds what no proxy could use. Only a proxy's own machine can check its credential file.
func CheckSettings(s *apiv1.ProxySettings) error {
	return cmp.Or(checkUsable(s), checkJobs(s.GetJobs()))
}

// checkUsable leaves out the jobs, since those that a new upstream inherits have no statuses.
func checkUsable(s *apiv1.ProxySettings) error {
	config, _ := Config{}.with(s, false)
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
	return cmp.Or(badHeader, badParameter)
}

func newRules(base Config, from origin) (*rules, error) {
	settings, secrets := from.settings, from.secrets
	if err := checkUsable(settings); err != nil {
		return nil, err
	}
	config, jobs := base.with(settings, from.edited)
	if len(jobs.GetCommitted()) > 0 {
		if err := checkJobs(jobs); err != nil {
			return nil, err
		}
	}
	tenant := newNames(strings.Join(config.AllowHeaders, " "))
	upstream, err := outbound.NewWith(config.Upstream, secrets, config.Log)
	if err != nil {
		return nil, fmt.Errorf("the upstream: %w", err)
	}
	if upstream.URL.RawQuery != "" {
		return nil, errQuery
	}
	r := &rules{
		origin: from, upstream: upstream, bases: bases{upstream.URL}, timeout: config.Timeout, jobs: jobs,
		margin: int64(max(upstream.LongestSecret()-1, 0)), place: declared.Place(settings.GetUpstream()),
	}
	r.fingerprint = r.fingerprintWith(secrets.Tenant())
	r.identity = upstream.Identity()
	r.plainAddressee = addressee{fingerprint: r.fingerprint, identity: r.identity}.String()
	r.moved = len(settings.GetFormer()) > 0
	if r.place == "" && from.edited {
		r.place, r.moved = declared.Place(r.address()), true
	}
	r.buffers.New = func() any { return new(make([]byte, bufferSize+r.margin)) }
	if r.headers, err = base.headerRules(from, upstream.Credential); err != nil {
		return nil, err
	}
	r.headers.tenant = tenant
	if r.unfenced, err = newUnfenced(upstream, config); err != nil {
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
		endpoint, err := upstream.Beside(config.Resolver)
		if err != nil {
			return nil, fmt.Errorf("the resolver: %w", err)
		}
		r.resolver = &resolver{endpoint, upstream.Credential, len(settings.GetFormerHeaders()) > 0}
	}
	return r, nil
}

func (r *rules) address() string { return strings.TrimSuffix(r.upstream.URL.String(), "/") }

// fingerprintWith must never change, since permits store what it returns.
func (r *rules) fingerprintWith(tenant string) string {
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(r.address()+tenant)))
}
