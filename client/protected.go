package client

import (
	"cmp"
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
		u, err := parseURL(text)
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
	if t.staysAtProxies(request) {
		// The client copies a redirect's headers from the caller's request, which must not have the token.
		request = request.Clone(request.Context())
		request.Header.Set("Rootfence-Token", t.token)
	}
	return t.base.RoundTrip(request)
}

// staysAtProxies reports whether the request, and each that was redirected to it, is for a proxy.
func (t *protectedTransport) staysAtProxies(request *http.Request) bool {
	return request != nil && slices.Contains(t.origins, originOf(request.URL)) &&
		(request.Response == nil || t.staysAtProxies(request.Response.Request))
}

func originOf(u *url.URL) string { return u.Scheme + "://" + strings.ToLower(addressOf(u)) }
