package httpguard

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/reason"
)

var (
	// ofOneHop are for one connection, or are the proxy's own. They pass in neither direction.
	ofOneHop = newNames(`Connection Keep-Alive Proxy Proxy-* Te Trailer Transfer-Encoding Upgrade Http2-Settings
		Rootfence-*`)
	notForAgent = newNames("Set-Cookie Authentication-Info Alt-Svc")

	// setByProxy are written anew for the upstream. An answer must be uncompressed, to be searched for the
	// credential and replayed to any client.
	setByProxy = newNames("Accept-Encoding Content-Length Expect Idempotency-Key X-Idempotency-Key")

	// leftOut are an agent's own credentials, which many SDKs insist on sending, and what load balancers add.
	leftOut = newNames(`Authorization Cookie Api-Key X-Api-Key X-Auth-* X-Access-Token Private-Token
		Forwarded X-Forwarded-* X-Real-Ip X-Original-Forwarded-For X-Original-Host X-Scheme True-Client-Ip Via Cdn-Loop
		Cf-* Cloudfront-* X-Amz-Cf-Id X-Envoy-* X-Azure-* X-Appgw-* X-Request-Start X-Varnish`)

	// The next two pass, since they say nothing about who is calling, or about another method or path.
	// changeMeaning make another effect of the same method, path and body, so they are part of its digest.
	changeMeaning = newNames(`Content-Range Content-Encoding Content-Language Content-Disposition
		Content-Transfer-Encoding If-Match If-None-Match If-Modified-Since If-Unmodified-Since If-Range Range Range-Unit
		Last-Event-Id Prefer Depth Overwrite If Lock-Token Timeout Slug Upload-*`)
	// incidental describe the client or one try, and may differ between retries.
	incidental = newNames(`Accept Accept-Charset Accept-Language Cache-Control Pragma Priority Date Dnt
		Content-Type Content-Md5 Content-Digest Repr-Digest Digest Want-Digest Want-Content-Digest Want-Repr-Digest
		User-Agent X-User-Agent Origin Referer X-Requested-With Sec-Fetch-* Sec-Ch-* Upgrade-Insecure-Requests
		Access-Control-Request-Method Access-Control-Request-Headers Mime-Version Git-Protocol Tus-Resumable
		Traceparent Tracestate Baggage B3 X-B3-* Sentry-Trace X-Datadog-* Newrelic X-Amzn-Trace-Id X-Cloud-Trace-Context
		Request-Id X-Request-Id X-Correlation-Id X-Trace X-Trace-Id Client-Request-Id X-Client-Request-Id
		X-Ms-Client-Request-Id Postman-Token
		Api-Version X-Api-Version Accept-Version Odata-Version Odata-Maxversion Stripe-Version X-Stripe-Client-*
		X-Github-Api-Version Notion-Version Square-Version Intercom-Version Anthropic-Version Anthropic-Beta Openai-Beta
		X-Stainless-* X-Fern-* X-Goog-Api-Client X-Client-Info Connect-Protocol-Version Connect-Timeout-Ms`)
)

// names is a set of header names in canonical form.
type names struct {
	whole    map[string]bool
	prefixes []string
}

// newNames takes names between spaces. One that ends in "*" is a prefix.
func newNames(list string) names {
	set := names{whole: map[string]bool{}}
	for name := range strings.FieldsSeq(list) {
		if prefix, ok := strings.CutSuffix(name, "*"); ok {
			set.prefixes = append(set.prefixes, http.CanonicalHeaderKey(prefix))
		} else {
			set.whole[http.CanonicalHeaderKey(name)] = true
		}
	}
	return set
}

func (n names) has(name string) bool {
	return n.whole[name] || slices.ContainsFunc(n.prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
}

// headerRules decide which of an agent's headers reach the upstream.
type headerRules struct {
	// allowedByOwner includes varying.
	allowedByOwner, varying names
	// tenant has those that the owner has allowed by name, of which any may say whose data a request is about.
	tenant names
	// configured has those that the node's configuration allows. checked has those that it began with, or that are set.
	configured, checked names

	credential *outbound.Credential
	service    string
	// former are the rules of the service's earlier lists, oldest first.
	former []*headerRules
	// changes is the place that these rules will have among the former ones. An answer records it.
	changes int
	known   knownNames
}

func newHeaderRules(config Config, credential *outbound.Credential) (*headerRules, error) {
	allowed := slices.Concat(config.AllowHeaders, config.VaryingHeaders)
	for _, entry := range allowed {
		name := strings.TrimSuffix(entry, "*")
		if !httpguts.ValidHeaderFieldName(name) || strings.Contains(name, "*") {
			return nil, fmt.Errorf(`%q cannot be allowed; write a header's name, or its beginning and "*"`, entry)
		}
		if isProxys(http.CanonicalHeaderKey(name)) {
			return nil, fmt.Errorf("%s cannot be allowed, since the proxy sets or removes it; leave it out", entry)
		}
	}
	return &headerRules{
		allowedByOwner: newNames(strings.Join(allowed, " ")), credential: credential, service: config.Service,
		varying: newNames(strings.Join(config.VaryingHeaders, " ")),
	}, nil
}

// isProxys also takes Rootfence_Attempt, which many servers read as Rootfence-Attempt.
func isProxys(name string) bool {
	name = withHyphens(name)
	return ofOneHop.has(name) || setByProxy.has(name)
}

var hyphens = strings.NewReplacer("_", "-", ".", "-")

func withHyphens(name string) string {
	if !strings.ContainsAny(name, "_.") {
		return name
	}
	return http.CanonicalHeaderKey(hyphens.Replace(name))
}

// Every request shares these values, and none changes them.
var identityOnly, noUserAgent = []string{"identity"}, []string{""}

// forUpstream returns the headers to pass. A header that is not allowed refuses the request,
// since leaving it out could make the request mean something else.
func (h *headerRules) forUpstream(header http.Header) (http.Header, error) {
	passed, connection := make(http.Header, len(header)+2), header["Connection"]
	var unknown []string
	for name, values := range header {
		use := h.useOf(name)
		if use.is(roleMisspelt) {
			return nil, reason.Invalid.Errorf("the header %s would be lost; write it as %s", name, withHyphens(name))
		}
		if use.is(roleOfProxy) {
			continue
		}
		if httpguts.HeaderValuesContainsToken(connection, name) {
			if use.is(roleCounts) {
				return nil, reason.Invalid.Errorf("Connection names %s, which would then be lost; take it out", name)
			}
			continue
		}
		passes, err := use.passes(values)
		if errors.Is(err, errNotAllowed) {
			unknown = append(unknown, name)
		} else if err != nil {
			return nil, err
		}
		if passes {
			passed[name] = values
		}
	}
	if unknown != nil {
		return nil, h.refuse(unknown)
	}
	if len(passed["Content-Type"]) > 1 {
		return nil, reason.Invalid.Errorf("the request has several Content-Type headers; send one")
	}
	if header[gate.OtherKeyHeader] != nil {
		// It is given the upstream's key once there is one.
		passed[gate.OtherKeyHeader] = nil
	}
	passed["Accept-Encoding"] = identityOnly
	if passed["User-Agent"] == nil {
		// This keeps net/http from sending its own.
		passed["User-Agent"] = noUserAgent
	}
	return passed, nil
}

// changesMeaning is true of a header that the owner has allowed, unless the owner says that it may vary.
func (h *headerRules) changesMeaning(name string) bool {
	return (changeMeaning.has(name) || h.allowedByOwner.has(name) && !incidental.has(name) && !isProxys(name)) &&
		!h.varying.has(name)
}

// choosesVersion reports a header without which a versioned API may not know a job's URL.
func choosesVersion(name string) bool {
	return incidental.whole[name] && strings.HasSuffix(name, "-Version")
}

func pick(header http.Header, wanted func(name string) bool) (found http.Header) {
	for name, values := range header {
		if wanted(name) {
			if found == nil {
				found = http.Header{}
			}
			found[name] = values
		}
	}
	return found
}

func (u *nameUse) passes(values []string) (bool, error) {
	switch name, owners := u.name, u.owners; {
	case owners != "" && u.is(rolePublic) && !u.is(roleDefault) && !slices.Equal(values, []string{owners}):
		return false, reason.Forbidden.Errorf("the service's owner gives %s another value; leave it out", name)
	case owners != "":
		return false, nil
	case u.is(roleListed):
		if slices.ContainsFunc(values, gate.HoldsToken) {
			return false, reason.Invalid.Errorf("the header %s holds a carrier's token, which the API must not get; "+
				"send it once, as Rootfence-Token or as Authorization: Bearer", name)
		}
		return true, nil
	case u.is(roleLeftOut):
		return false, nil
	}
	return false, errNotAllowed
}

var (
	errNotAllowed = errors.New("the header is not allowed")
	// plainWord is what may stand in a command. An agent chooses its headers' names, which a shell could act on.
	plainWord = regexp.MustCompile(`^\w[\w.-]{0,99}$`)
)

// refuse names all of a request's unknown headers, so that one command allows them.
func (h *headerRules) refuse(unknown []string) error {
	const maxNamed = 10
	slices.Sort(unknown)
	unknown = unknown[:min(len(unknown), maxNamed)]
	command := ""
	isOdd := func(word string) bool { return !plainWord.MatchString(word) }
	if !isOdd(h.service) && !slices.ContainsFunc(unknown, isOdd) {
		command = fmt.Sprintf(": rootfence service set %s --allow-headers %s", h.service, strings.Join(unknown, ","))
	}
	return reason.Forbidden.Errorf("this proxy does not pass %.1000s; leave out each such header, "+
		"or ask the service's owner to add it to allowHeaders%s", strings.Join(unknown, ", "), command)
}

// removeNotForAgent removes what must not reach an agent from an answer's headers.
func removeNotForAgent(header http.Header) {
	connection := header["Connection"]
	for name := range header {
		if ofOneHop.has(name) || notForAgent.has(name) || httpguts.HeaderValuesContainsToken(connection, name) {
			delete(header, name)
		}
	}
}
