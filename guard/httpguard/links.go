package httpguard

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/reason"
)

// A client that follows a redirect or a link sends its Rootfence-Token along. So every such URL in an answer's
// headers is made to lead to the proxy: to the same resource if it is under the base URL, and to outsidePath if not.

// outsidePath is always refused, so that a client which follows it gets an error and not another resource.
const outsidePath = "/.rootfence/outside"

var (
	errOutside = reason.Forbidden.Errorf("the API named a URL outside its protected base, and your token must not " +
		"go there; take it from that answer's Rootfence-Location or Rootfence-Link, and call it without the token. " +
		"If it is the API's own, the service's owner must set publicUrl")

	// locationHeaders each hold one URL that clients follow.
	locationHeaders = []string{"Location", "Content-Location", "Operation-Location", "Azure-Asyncoperation"}
	// linkTarget also takes what is inside a quoted parameter, as the parsers of many clients do.
	linkTarget = regexp.MustCompile(`<[^>]*>`)
	// refreshTarget has the URL of a Refresh header between the text around it.
	refreshTarget = regexp.MustCompile(`(?i)^([\d.\s]+[;,]\s*(?:url\s*=\s*)?['"]?)([^'"]+)(.*)$`)
	linkStart     = regexp.MustCompile(`^\s*(<|$)`)
)

// bases are the URLs by which the upstream knows what the proxy serves at "/". The first is the upstream's own.
type bases []*url.URL

// pathAtProxy returns the path and query at which the proxy serves what a reference names, or else outsidePath.
func (b bases) pathAtProxy(reference string, request *url.URL) string {
	from := *request
	from.Opaque, from.RawPath = "", encodedPath(request)
	// Resolving would encode a path with a stray character anew, and turn its %2F into a slash.
	reference = strings.TrimSpace(reference)
	end := strings.IndexAny(reference+"?", "?#")
	u, err := from.Parse(encodeStrays(reference[:end]) + reference[end:])
	if err != nil {
		return outsidePath
	}
	for _, base := range b {
		if u.Scheme != base.Scheme || !strings.EqualFold(outbound.Address(u), outbound.Address(base)) {
			continue
		}
		prefix := strings.TrimSuffix(base.EscapedPath(), "/")
		path, under := strings.CutPrefix(u.EscapedPath(), prefix)
		if path == "/" && isEndpoint(b[0]) {
			path = slashPath
		} else if path == "" && (prefix == "" || isEndpoint(b[0])) {
			path = "/"
		}
		if under && isLocal(path) {
			u.Scheme, u.User, u.Host, u.Path, u.RawPath = "", nil, "", "", ""
			return path + u.String()
		}
	}
	return outsidePath
}

// isLocal reports whether every client takes the reference for a path on the same host.
func isLocal(reference string) bool {
	return strings.HasPrefix(reference, "/") && !strings.HasPrefix(reference, "//") &&
		!strings.HasPrefix(reference, `/\`)
}

// leadToProxy rewrites the URLs in an answer's headers as paths. A header that
// named a URL outside is also given as it was, with "Rootfence-" before its name.
func (b bases) leadToProxy(header http.Header, request *url.URL) {
	for _, name := range locationHeaders {
		for i, value := range header[name] {
			header[name][i] = b.pathAtProxy(value, request)
			if header[name][i] == outsidePath {
				header.Add("Rootfence-"+name, value)
			}
		}
	}
	for i, value := range header["Link"] {
		rewritten := linkTarget.ReplaceAllStringFunc(value, func(target string) string {
			return "<" + b.pathAtProxy(target[1:len(target)-1], request) + ">"
		})
		if !linkStart.MatchString(value) {
			rewritten = "<" + outsidePath + `>; rel="next"`
		}
		header["Link"][i] = rewritten
		if strings.Contains(rewritten, "<"+outsidePath+">") {
			header.Add("Rootfence-Link", value)
		}
	}
	if refresh := header["Refresh"]; refresh != nil {
		header["Rootfence-Refresh"] = refresh
		delete(header, "Refresh")
	}
}

// leadBaseToProxy is leadToProxy for a caller that has no token to lose. A URL outside the base leads where it did.
func (b bases) leadBaseToProxy(header http.Header, request *url.URL) {
	lead := func(reference string) string {
		if path := b.pathAtProxy(reference, request); path != outsidePath {
			return path
		}
		named, err := url.Parse(reference)
		if err != nil || named.IsAbs() {
			return reference
		}
		// The caller would resolve this against the proxy's URL.
		whole := request.ResolveReference(named)
		whole.User = nil
		return whole.String()
	}
	for _, name := range locationHeaders {
		for i, value := range header[name] {
			header[name][i] = lead(value)
		}
	}
	for i, value := range header["Link"] {
		header["Link"][i] = linkTarget.ReplaceAllStringFunc(value, func(target string) string {
			return "<" + lead(target[1:len(target)-1]) + ">"
		})
	}
	for i, value := range header["Refresh"] {
		if parts := refreshTarget.FindStringSubmatch(value); parts != nil {
			header["Refresh"][i] = parts[1] + lead(parts[2]) + parts[3]
		}
	}
}

// absoluteLinks returns Link values with the origin that the agent called, since many clients take no relative link.
func absoluteLinks(values []string, r *http.Request) []string {
	if r.Host == "" {
		return values
	}
	origin := "http://" + r.Host
	if r.TLS != nil || strings.HasPrefix(r.Header.Get("X-Forwarded-Proto"), "https") {
		origin = "https://" + r.Host
	}
	absolute := make([]string, len(values))
	for i, value := range values {
		absolute[i] = strings.ReplaceAll(value, "</", "<"+origin+"/")
	}
	return absolute
}
