package httpguard

import (
	"cmp"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/reason"
)

var (
	// overrideHeaders make common servers take a request for one with another method or path.
	overrideHeaders = newNames(`X-Http-Method X-Http-Method-Override X-Method-Override X-Original-Method
		X-Original-Url X-Original-Uri X-Rewrite-Url`)
	signedHeaders = regexp.MustCompile(`^AWS4-.*SignedHeaders=([^, ]+)`)
)

// newUnfencedUpload returns an upload that has no token to watch.
func (h *handler) newUnfencedUpload(w http.ResponseWriter, r *http.Request, tokens *tokenSearch) *upload {
	c := &call{header: r.Header, root: gate.Nobody.Home()}
	c.body = h.newBody(r, c)
	return &upload{handler: h, w: w, r: r, call: c, tokens: tokens, renewAt: spool.Small, stopWatching: func() {}}
}

// readCompressed stores the body of a request without a token, and refuses one whose content has a token.
// The caller must forget the body, also after an error.
func readCompressed(u *upload) (*spool.Body, error) {
	// The API judges a body that does not decode, and the upload keeps its own error.
	if content, err := decoded(encodingOf(u.r.Header), u); err == nil {
		_, _ = io.Copy(io.Discard, u.tokens.through(content))
	}
	_, _ = io.Copy(io.Discard, u)
	return u.call.body, cmp.Or(u.err, u.tokens.check())
}

// readWithoutOverrides stores the body of a request without a token, and refuses one that could be another call
// than it says. The caller must forget the body, also after an error.
func (h *handler) readWithoutOverrides(u *upload) (*spool.Body, error) {
	r, c := u.r, u.call
	for name := range r.Header {
		if overrideHeaders.has(withHyphens(name)) && !h.headers.allowedByOwner.has(name) {
			return c.body, h.headers.refuse([]string{name})
		}
	}
	if len(r.Header["Content-Type"]) > 1 || connectionNames(r, "Content-Type", "Content-Encoding") {
		return c.body, errUnreadable("its type has two readings", "send one Content-Type, and not in Connection")
	}
	if err := h.parameters.checkQuery(r.URL.RawQuery); err != nil || r.ContentLength == 0 {
		return c.body, err
	}
	buffer := h.buffers.Get().(*[]byte)
	defer h.buffers.Put(buffer)
	// It does not get the headers of the credential.
	_, err := u.inspect(u, *buffer, h.unfenced.upstream.Credential)
	_, _ = io.Copy(io.Discard, u) // It keeps its error.
	return c.body, cmp.Or(u.err, err, u.tokens.check())
}

func connectionNames(r *http.Request, headers ...string) bool {
	return slices.ContainsFunc(headers, func(name string) bool {
		return httpguts.HeaderValuesContainsToken(r.Header["Connection"], name)
	})
}

// signedHeaders returns the names, in lower case, that an S3 client's own signature covers.
func (h *handler) signedHeaders(r *http.Request) []string {
	if !h.secrets.Signs() {
		return nil
	}
	names := r.URL.Query().Get("X-Amz-SignedHeaders")
	if match := signedHeaders.FindStringSubmatch(r.Header.Get("Authorization")); match != nil {
		names = match[1]
	}
	return strings.FieldsFunc(names, func(r rune) bool { return r == ';' })
}

// hostFor returns the Host that keeps a caller's signature whole, or "" for the upstream's. Only an address passes,
// since a name could choose another site at the upstream's server. It refuses what would break the signature.
func (h *handler) hostFor(r *http.Request, signed []string) (string, error) {
	broken := func(why string) error {
		return reason.Invalid.Errorf("the request has no token, and its own signature cannot pass, since %s; "+
			"or give the client a carrier's token as its session token", why)
	}
	name := (&url.URL{Host: r.Host}).Hostname()
	address, _ := netip.ParseAddr(name)
	switch {
	case len(signed) == 0:
		return "", nil
	case strings.Trim(h.upstream.URL.Path, "/") != "":
		return "", broken("the proxy adds its upstream's path; protect the store's own URL")
	case slices.Contains(signed, "range"):
		return "", broken("it covers Range, which the proxy must widen; ask for the whole object")
	case !address.IsValid() && name != "localhost" && !strings.EqualFold(name, h.upstream.URL.Hostname()):
		return "", broken("it covers a Host that the proxy does not pass; call the proxy by its IP address")
	}
	return r.Host, nil
}
