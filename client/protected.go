package client

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

// ProtectedHTTP returns an HTTP client for a protected API. It sends the service's part of the token only to
// the proxies at these URLs, and never after a redirect from elsewhere. Any other request goes without it.
// A nil base means http.DefaultTransport.
func ProtectedHTTP(base http.RoundTripper, carrierToken, service string, proxyURLs ...string) (*http.Client, error) {
	narrowed, err := Narrow(carrierToken, service)
	if err != nil {
		return nil, err
	}
	if len(proxyURLs) == 0 {
		return nil, reason.Invalid.Errorf("no proxy is named; give the URL of at least one")
	}
	t := &protectedTransport{base: cmp.Or(base, http.DefaultTransport), token: narrowed}
	for _, text := range proxyURLs {
		u, err := parseProxyURL(text)
		if err != nil {
			return nil, err
		}
		t.origins = append(t.origins, originOf(u))
	}
	return &http.Client{Transport: t}, nil
}

type protectedTransport struct {
	base    http.RoundTripper
	token   string
	origins []string
}

func (t *protectedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !t.staysAtProxies(request) {
		return t.base.RoundTrip(request)
	}
	// The client copies a redirect's headers from the caller's request, which must not have the token.
	sent := request.Clone(request.Context())
	sent.Header.Set("Rootfence-Token", t.token)
	if isUnderLocalhost(sent.URL) {
		// A transport would ask DNS for such a name, or give it to HTTP_PROXY.
		sent.Host, sent.URL = cmp.Or(sent.Host, sent.URL.Host), atLocalhost(sent.URL)
	}
	response, err := t.base.RoundTrip(sent)
	if err == nil {
		response.Request = request
	}
	return response, err
}

// parseProxyURL also takes plain http at a name such as crm.localhost, by which a local edge knows the service.
func parseProxyURL(text string) (*url.URL, error) {
	if u, err := url.Parse(text); err == nil && isUnderLocalhost(u) {
		_, err = parseURL(atLocalhost(u).String())
		return u, err
	}
	return parseURL(text)
}

func isUnderLocalhost(u *url.URL) bool {
	return u.Scheme == "http" && strings.HasSuffix(strings.ToLower(u.Hostname()), ".localhost")
}

func atLocalhost(u *url.URL) *url.URL {
	moved := *u
	moved.Host = net.JoinHostPort("localhost", cmp.Or(u.Port(), "80"))
	return &moved
}

// staysAtProxies reports whether the request, and each that was redirected to it, is for a proxy.
func (t *protectedTransport) staysAtProxies(request *http.Request) bool {
	return request != nil && slices.Contains(t.origins, originOf(request.URL)) &&
		(request.Response == nil || t.staysAtProxies(request.Response.Request))
}

func originOf(u *url.URL) string { return u.Scheme + "://" + strings.ToLower(addressOf(u)) }
