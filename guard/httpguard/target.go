package httpguard

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxTarget bounds the path and query, in bytes.
	maxTarget = 8 << 10
	// maxDecodings is how many layers of percent-encoding a path may have.
	maxDecodings = 3
	// slashPath stands for the base URL with a slash at its end, since "/" stands for that URL as it was written.
	slashPath = "/.rootfence/slash"
)

var (
	// dotSegment also takes what some servers strip from a segment, or end it at.
	dotSegment = regexp.MustCompile(`[/\\] *\.[. ]*($|[/\\;?#])`)
	escape     = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	strayByte  = regexp.MustCompile(`[^\w\-.~!$&'()*+,;=:@/%[\]]`)

	errPath = reason.Invalid.Errorf(`the path has a "." or ".." segment, a control character, bad UTF-8 ` +
		`or too many layers of encoding; send a plain path`)
)

func checkRequestLine(r *http.Request) error {
	switch method := strings.ToUpper(r.Method); {
	case method == http.MethodConnect || method == http.MethodTrace || method == "TRACK",
		strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		return reason.Invalid.Errorf("a tunnel or a WebSocket cannot be fenced, " +
			"and a trace would show the credential; send a plain request")
	case r.URL.Scheme != "" || !strings.HasPrefix(r.URL.Path, "/"):
		return reason.Invalid.Errorf("the request's target is not a path; " +
			"use this address as the API's base URL, not as a forward proxy")
	case len(r.RequestURI) > maxTarget:
		return limits.Count("bytes of path and query", len(r.RequestURI), maxTarget)
	case strings.Contains(r.RequestURI, "#"):
		return reason.Invalid.Errorf(`the target has a "#", which servers read in different ways; write it as %%23`)
	case r.URL.Path == outsidePath:
		return errOutside
	case gate.HoldsToken(r.RequestURI):
		return reason.Invalid.Errorf("the URL holds a carrier's token, which the API must not get; "+
			"send it only as %s, or in the header that has the API's key", gate.TokenHeader)
	}
	return checkPath(r.URL.Path)
}

// checkPath refuses a decoded path that any server might resolve to a parent. Cleaning
// it instead would send a request that the agent did not make.
func checkPath(path string) error {
	for range maxDecodings {
		climbs := strings.Contains(path, ".") && dotSegment.MatchString(path)
		if climbs || !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
			break
		}
		if !strings.Contains(path, "%") || !escape.MatchString(path) {
			return nil
		}
		path = escape.ReplaceAllStringFunc(path, func(code string) string {
			decoded, _ := url.PathUnescape(code)
			return decoded
		})
	}
	return errPath
}

// spelledPath returns a parsed URL's path as it was written. EscapedPath would encode
// a path with a character such as "|" anew, and turn its %2F into a slash.
func spelledPath(u *url.URL) string {
	if decoded, err := url.PathUnescape(u.RawPath); err == nil && u.RawPath != "" && decoded == u.Path {
		return u.RawPath
	}
	return u.EscapedPath()
}

// checkSpelling refuses a path that names one resource to the upstream, and another to its key's digest.
// That goes by EscapedPath, and is stored, so it cannot change.
func checkSpelling(u *url.URL) error {
	spelled, escaped := spelledPath(u), u.EscapedPath()
	for _, separator := range []string{"/", ";"} {
		if strings.Count(spelled, separator) != strings.Count(escaped, separator) {
			return reason.Invalid.Errorf(`the path has an encoded %q beside a character that URLs do not allow, `+
				`such as "|"; percent-encode that character too`, separator)
		}
	}
	return nil
}

// encodedPath is spelledPath with those characters percent-encoded.
func encodedPath(u *url.URL) string {
	if u.RawPath == "" {
		return u.EscapedPath()
	}
	return encodeStrays(spelledPath(u))
}

func encodeStrays(path string) string { return strayByte.ReplaceAllStringFunc(path, url.PathEscape) }

// isEndpoint reports a base URL whose path, such as "/graphql", has no slash at its end.
func isEndpoint(base *url.URL) bool {
	return base.Path != "" && !strings.HasSuffix(base.EscapedPath(), "/")
}

// below returns the target under the base, spelled as the agent spelled it.
func below(base, target *url.URL) (*url.URL, error) {
	joined := *base
	path, spelled := target.Path, spelledPath(target)
	if spelled == slashPath {
		path, spelled = "/", "/"
	} else if spelled == "/" && isEndpoint(base) {
		path, spelled = "", ""
	}
	joined.Path = strings.TrimSuffix(base.Path, "/") + path
	joined.RawPath = strings.TrimSuffix(base.EscapedPath(), "/") + spelled
	joined.RawQuery, joined.ForceQuery = target.RawQuery, target.ForceQuery
	if joined.EscapedPath() != joined.RawPath {
		// net/http sends Opaque as it is, unless it looks like a host.
		if strings.HasPrefix(joined.RawPath, "//") {
			return nil, reason.Invalid.Errorf(`the path begins with "//" and has characters that URLs do not allow; ` +
				"percent-encode them")
		}
		joined.Opaque = joined.RawPath
	}
	return &joined, nil
}

// isSameTarget reports whether a path with its query names the URL, whichever characters each has escaped.
func isSameTarget(target string, u *url.URL) bool {
	named, err := url.ParseRequestURI(target)
	areSame := func(a, b string) bool {
		plainA, errA := url.QueryUnescape(a)
		plainB, errB := url.QueryUnescape(b)
		return a == b || errA == nil && errB == nil && plainA == plainB
	}
	return err == nil && named.Path == u.Path &&
		strings.Count(encodedPath(named), "/") == strings.Count(encodedPath(u), "/") &&
		slices.EqualFunc(strings.Split(named.RawQuery, "&"), strings.Split(u.RawQuery, "&"), areSame)
}
