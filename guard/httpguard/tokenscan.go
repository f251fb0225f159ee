package httpguard

import (
	"io"
	"sync/atomic"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var errTokenInBody = reason.Unauthenticated.Errorf("the request has a carrier's token only in its body, and was "+
	"broken off before that; send the token as %s", gate.TokenHeader)

// tokenScan is the body of a request without a token. Some APIs take their key in a form or in JSON,
// so it fails before it would give any secret part of a token.
type tokenScan struct {
	io.ReadCloser
	// recent is the end of what has been read.
	recent []byte
	found  atomic.Bool
}

func (s *tokenScan) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if s.recent = append(s.recent, p[:n]...); s.found.Load() || gate.BodyHoldsToken(s.recent) {
		s.found.Store(true)
		return 0, errTokenInBody
	}
	s.recent = append(s.recent[:0], s.recent[max(len(s.recent)-token.MaxLen, 0):]...)
	return n, err
}
