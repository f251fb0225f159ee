package httpguard

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var (
	errTokenInBody = reason.Unauthenticated.Errorf("the request has a carrier's token only in its body, and was "+
		"broken off before that; send the token as %s", gate.TokenHeader)
	errOwnTokenInBody = reason.Invalid.Errorf("the body holds the request's own token, which the API must not get; " +
		"take it out, or spawn a carrier for the API and send that one's token")
)

// tokenSearch looks for a token in a request's body, since some APIs take their key in a form or in JSON.
type tokenSearch struct {
	isIn  func(part []byte) bool
	found atomic.Bool
}

// holdsOwnToken returns a search for one token. Some encoders of forms escape its tildes.
func holdsOwnToken(own string) func(part []byte) bool {
	return func(part []byte) bool {
		return bytes.Contains(part, []byte(token.Prefix)) &&
			slices.ContainsFunc([]string{"~", "%7E", "%7e"}, func(tilde string) bool {
				return bytes.Contains(part, []byte(strings.ReplaceAll(own, "~", tilde)))
			})
	}
}

// through returns a reader of the same bytes, which searches them however its reads divide a token.
func (s *tokenSearch) through(body io.Reader) io.Reader { return &searchedBody{body: body, search: s} }

type searchedBody struct {
	body   io.Reader
	search *tokenSearch
	// recent is the end of what has been read.
	recent []byte
}

func (b *searchedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	text := p[:n]
	if len(b.recent) > 0 {
		b.recent = append(b.recent, text...)
		text = b.recent
	}
	if b.search.isIn(text) {
		b.search.found.Store(true)
	}
	// Escapes make a token longer.
	if err != io.EOF {
		b.recent = append(b.recent[:0], text[max(len(text)-2*token.MaxLen, 0):]...)
	}
	return n, err
}

// check fails once a token has been found in the body of a request without one.
func (s *tokenSearch) check() error {
	if s.found.Load() {
		return errTokenInBody
	}
	return nil
}
