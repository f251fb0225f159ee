package httpguard

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/onloop"
	"github.com/rootfence/rootfence/reason"
)

// A 307 or 308 frees its key. If the client followed it, the request at the location would take that key, and a retry
// from the first URL would look like another request. So the proxy follows it, and the client never sees it.
//
// Each hop is an attempt of its own, with the key and the digest of the agent's request, and the call of its own URL.
// The sink therefore checks each against the fence, the scope, the allowed calls and the declarations, and the API
// never gets one attempt's id twice. See journal/proxy-follows-307.md.

// maxRedirects is as many as browsers follow.
const maxRedirects = 20

var (
	errRedirectLoop = reason.Forbidden.Errorf("the API redirected this request more than %d times, and did not "+
		"process it; the service's owner must correct its upstream's URL, or the API", maxRedirects)
	errSecretInHop  = reason.Forbidden.Errorf("that path quotes the service's credential, and would go into the ledger")
	errUncheckedHop = reason.Unavailable.Errorf("the API redirected this request, and did not process it. This proxy " +
		"cannot learn the service's newest secrets, and so cannot check the new path for them; try again")
	errOpenEnded = errors.New("its redirect ended only with its connection, so its handler may still run")
)

// hop is where one attempt goes.
type hop struct {
	// asked is the URL at the proxy, and target the upstream's.
	asked, target *url.URL
}

// operationOf leaves the query out of the ledger, since it may hold personal data.
// It names slashPath by what that stands for, since patterns are about the upstream's paths.
func operationOf(method string, asked *url.URL) string {
	if spelledPath(asked) == slashPath {
		return method + " /"
	}
	return method + " " + encodedPath(asked)
}

// do runs the effect, at each location to which the API sends it.
func (x *exchange) do(effect guard.Effect) (*apiv1.CommitResponse, error) {
	x.hop = hop{x.relay.r.URL, x.call.target}
	for redirects := 0; ; redirects++ {
		x.attempt, x.movedTo = "", ""
		done, err := x.doHop(effect)
		switch {
		case redirects > 0 && x.attempt == "" && errors.Is(err, reason.Forbidden):
			return nil, refuseHop(err)
		case err != nil || x.movedTo == "":
			return done, err
		case redirects == maxRedirects:
			return done, errRedirectLoop
		}
		onloop.Leave(x.relay.r.Context())
		if x.hop, err = x.hopTo(x.movedTo); outbound.LacksNews(err) {
			return done, errUncheckedHop
		} else if err != nil {
			return done, refuseHop(err)
		}
		if err := x.refresh(x.call); err != nil {
			return done, err
		}
		effect.Operation = operationOf(x.call.method, x.hop.asked)
		x.call.sender.bind(&effect, x.call)
	}
}

func refuseHop(cause error) error {
	if why, ok := errors.AsType[*reason.Error](cause); ok {
		cause = errors.New(why.Message)
	}
	return reason.Forbidden.Errorf("the API did not process this request, and redirected it to where it may not go: %v",
		cause)
}

// hopTo checks a location as it would an agent's own request for it.
func (x *exchange) hopTo(location string) (next hop, err error) {
	// Every client encodes a space.
	if next.asked, err = url.ParseRequestURI(strings.ReplaceAll(location, " ", "%20")); err != nil {
		return next, errPath
	}
	path := []byte(encodedPath(next.asked))
	if err := x.upstream.MaskSecrets(path); outbound.LacksNews(err) {
		return next, err
	} else if err != nil || string(path) != encodedPath(next.asked) {
		return next, errSecretInHop
	}
	line := &http.Request{Method: x.call.method, URL: next.asked, RequestURI: location}
	if err := checkRequestLine(line); err != nil {
		return next, err
	}
	if err := x.checkNamedQuery(next.asked.RawQuery); err != nil {
		return next, err
	}
	next.target, err = below(x.upstream.URL, next.asked)
	return next, err
}

// locationToFollow returns the path and query at the proxy to which a 307 or 308 sends the request, or "".
// A request without a key has no retry to confuse, so its client follows by itself.
func (x *exchange) locationToFollow(response *http.Response) string {
	status, location := response.StatusCode, response.Header.Get("Location")
	if status != http.StatusTemporaryRedirect && status != http.StatusPermanentRedirect ||
		x.call.keyless || location == "" || x.namesJob(response) {
		return ""
	}
	path, _, _ := strings.Cut(x.bases.pathAtProxy(location, x.hop.target), "#")
	if path == outsidePath {
		return ""
	}
	return path
}

func (x *exchange) namesJob(response *http.Response) bool {
	return x.jobs != nil && !strings.EqualFold(x.jobs.Url, "Location") && response.Header.Get(x.jobs.Url) != ""
}

// endHop reads a redirect to its end, since only that settles its permit.
func (x *exchange) endHop(response *http.Response, location string) (guard.Result, error) {
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return guard.Result{}, err
	}
	if !outbound.EndIsProved(response, x.call.method) {
		return guard.Result{}, errOpenEnded
	}
	x.movedTo = location
	return guard.Result{Kind: guard.SendAgain, Status: response.StatusCode}, nil
}
