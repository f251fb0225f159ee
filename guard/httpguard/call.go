package httpguard

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxTarget bounds the path and query, in bytes.
	maxTarget = 8 << 10
	// maxDecodings is how many layers of percent-encoding a path may have.
	maxDecodings = 3
)

var (
	errNoToken  = reason.Unauthenticated.Errorf("the request needs one %s header; send the carrier's token in it", gate.TokenHeader)
	errNoKey    = reason.Invalid.Errorf("the request has no %s header; send a new key for each effect, and the same key with a retry", gate.KeyHeader)
	errTooLarge = reason.TooLarge.Errorf("the body has more than %d bytes; send less", limits.Payload)
	errPath     = reason.Invalid.Errorf(`the path has a "." or ".." segment, a control character, bad UTF-8 or too many layers of encoding; send a plain path`)
)

// call is an agent's request, checked.
type call struct {
	effect guard.Effect
	// keyless says that the key was made up here, so that nobody will ask for a replay.
	keyless bool
	method  string
	target  *url.URL
	header  http.Header
	body    []byte
}

func readCall(w http.ResponseWriter, r *http.Request) (*call, error) {
	tokens := r.Header.Values(gate.TokenHeader)
	if len(tokens) != 1 || tokens[0] == "" {
		return nil, errNoToken
	}
	if err := checkRequestLine(r); err != nil {
		return nil, err
	}
	key, err := gate.Key(r.Header)
	if err != nil {
		return nil, err
	}
	c := &call{keyless: key == "", method: r.Method, target: r.URL, header: headerForUpstream(r.Header)}
	if c.keyless {
		if r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodOptions {
			return nil, errNoKey
		}
		key = rand.Text()
	}
	if r.ContentLength > limits.Payload {
		return nil, errTooLarge
	}
	// Neither a method nor a target can hold a space or a line break, so no two requests share a payload.
	payload := bytes.NewBufferString(r.Method + " " + r.URL.RequestURI() + "\n")
	start := payload.Len()
	if _, err := payload.ReadFrom(http.MaxBytesReader(w, r.Body, limits.Payload)); err != nil {
		if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
			return nil, errTooLarge
		}
		return nil, reason.Invalid.Errorf("the body did not arrive whole (%v); send it again", err)
	}
	c.body = payload.Bytes()[start:]
	// The query stays out of the ledger, since it may hold personal data.
	c.effect = guard.Effect{Token: tokens[0], Key: key, Payload: payload.Bytes(), Operation: r.Method + " " + r.URL.EscapedPath()}
	return c, nil
}

func checkRequestLine(r *http.Request) error {
	switch method := strings.ToUpper(r.Method); {
	case method == http.MethodConnect || method == http.MethodTrace || method == "TRACK" || strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		return reason.Invalid.Errorf("a tunnel or a WebSocket cannot be fenced, and a trace would show the credential; send a plain request")
	case r.URL.Scheme != "" || !strings.HasPrefix(r.URL.Path, "/"):
		return reason.Invalid.Errorf("the request's target is not a path; use this address as the API's base URL, not as a forward proxy")
	case len(r.RequestURI) > maxTarget:
		return limits.Count("bytes of path and query", len(r.RequestURI), maxTarget)
	}
	return checkPath(r.URL.Path)
}

var (
	// dotSegment also takes what some servers strip from a segment, or end it at.
	dotSegment = regexp.MustCompile(`[/\\] *\.[. ]*($|[/\\;?#])`)
	escape     = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// checkPath refuses a decoded path that any server might resolve to a parent. Cleaning
// it instead would send a request that the agent did not make.
func checkPath(path string) error {
	for range maxDecodings {
		if dotSegment.MatchString(path) || !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
			break
		}
		if !escape.MatchString(path) {
			return nil
		}
		path = escape.ReplaceAllStringFunc(path, func(code string) string {
			decoded, _ := url.PathUnescape(code)
			return decoded
		})
	}
	return errPath
}

// below returns the target under the base, spelled as the agent spelled it.
func below(base, target *url.URL) *url.URL {
	joined := *base
	joined.Path = strings.TrimSuffix(base.Path, "/") + target.Path
	joined.RawPath = strings.TrimSuffix(base.EscapedPath(), "/") + target.EscapedPath()
	joined.RawQuery, joined.ForceQuery = target.RawQuery, target.ForceQuery
	return &joined
}
