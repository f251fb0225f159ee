package outbound

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Several services may stand before one API, which may quote the OAuth token of one to the agents of another.
// Services do not tell each other their secrets. So the cluster records a trace of each token, which says where in a
// text that token could be, and its fingerprint decides. See journal/bugs/secrets/sibling-service-shows-oauth-token.md.

// endingSize is how many of a token's last bytes its trace has a hash of.
const endingSize = 8

var errSiblingsToken = errors.New("it quotes another service's OAuth token")

// endingOf is short, so that it tells little of a token. Clusters store these, so it must never change.
func endingOf(text []byte) uint16 {
	const multiplier, dropped = 0x9e3779b97f4a7c15, 48
	return uint16(binary.LittleEndian.Uint64(text[len(text)-endingSize:]) * multiplier >> dropped)
}

// traceOf returns nil for a token that is too short to have one.
func traceOf(token string) *apiv1.TokenTrace {
	if len(token) < endingSize {
		return nil
	}
	marks := slices.DeleteFunc([]byte(token), func(b byte) bool { return !isPunctuation(rune(b)) })
	slices.Sort(marks)
	return &apiv1.TokenTrace{
		Length: uint32(len(token)), Ending: uint32(endingOf([]byte(token))), Marks: slices.Compact(marks),
	}
}

// siblingTokens is what the cluster has said of other services' valid tokens.
type siblingTokens struct {
	traced []*apiv1.SiblingToken
	// endings has those of traced, and is nil if there is none. shortest is the least of their lengths.
	endings  *[math.MaxUint16 + 1]bool
	shortest int
	// somePlus says that one has a "+", which a form's parser takes for a space.
	somePlus bool
	// someAreUntraced holds while a token that release 0.6.0 has recorded may be valid.
	someAreUntraced bool
}

func siblingsIn(answer *apiv1.NoteSecretsResponse) siblingTokens {
	s := siblingTokens{
		traced: answer.GetSiblingTokens(), shortest: maxToken, someAreUntraced: !answer.GetSiblingsAreTraced(),
	}
	if len(s.traced) > 0 {
		s.endings = new([math.MaxUint16 + 1]bool)
	}
	for _, t := range s.traced {
		s.endings[uint16(t.Trace.GetEnding())], s.shortest = true, min(s.shortest, int(t.Trace.GetLength()))
		s.somePlus = s.somePlus || slices.Contains(t.Trace.GetMarks(), '+')
	}
	return s
}

// confirmSiblings is confirmTokens for a keeper without OAuth. That needs the control group for its answers only
// if it has a secret, and once another service has used OAuth.
func (k *Keeper) confirmSiblings(ctx context.Context) error {
	r := &k.register
	if r.salt == nil || len(k.inUse(k.current.file)) == 0 {
		return nil
	}
	if !r.siblingsHaveTokens {
		k.askNodeAboutSiblings(ctx)
	}
	if !r.siblingsHaveTokens {
		return nil
	}
	answer, err := k.noteTokens(ctx, &apiv1.AccessTokens{})
	if err == nil {
		k.learnSiblings(answer)
	}
	return err
}

// askNodeAboutSiblings goes by a node's copy of the record, and does without an answer, so that a cluster without
// OAuth outlasts its control group. It gives up the lock meanwhile.
func (k *Keeper) askNodeAboutSiblings(ctx context.Context) {
	note := k.register.note
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, newsLife/4)
	answer, _ := note(ctx, &apiv1.NoteSecretsRequest{})
	cancel()
	k.mu.Lock()
	k.register.siblingsHaveTokens = k.register.siblingsHaveTokens || answer.GetSiblingsHaveTokens()
}

func (k *Keeper) learnSiblings(answer *apiv1.NoteSecretsResponse) {
	isSame := func(a, b *apiv1.SiblingToken) bool { return bytes.Equal(a.Fingerprint, b.Fingerprint) }
	if k.siblings.someAreUntraced == answer.GetSiblingsAreTraced() ||
		!slices.EqualFunc(k.siblings.traced, answer.GetSiblingTokens(), isSame) {
		k.siblings = siblingsIn(answer)
		k.publish(k.current.file)
	}
}

// allowForSiblings keeps a read or a range from cutting another service's token in two.
func (c *Credential) allowForSiblings() {
	// growth allows for base64 that is escaped and wrapped.
	const growth = 3
	for _, t := range c.secrets.siblings.traced {
		c.longest = max(c.longest, growth*int(t.Trace.GetLength())+longestBreak)
		for _, b := range append([]byte(base64Marks), t.Trace.GetMarks()...) {
			c.inSecrets[b] = true
		}
	}
	c.inSecrets[' '] = c.inSecrets[' '] || c.secrets.siblings.somePlus
}

// quotesSibling reports whether any reading of the text has a traced token.
func (s *Secrets) quotesSibling(text []byte) bool {
	if s.siblings.endings == nil || len(text) < s.siblings.shortest {
		return false
	}
	for reading := range readingsOf(text, s.siblings.shortest) {
		if s.hasSibling(reading) ||
			s.siblings.somePlus && s.hasSibling(bytes.ReplaceAll(reading, []byte(" "), []byte("+"))) {
			return true
		}
	}
	return false
}

// maskStringsWithSiblings overwrites each stretch between quotation marks that has a traced token.
// JSON keeps its shape, so a gateway can still tell which call a withheld message answers.
func (s *Secrets) maskStringsWithSiblings(text []byte) {
	for start, end, isEscaped := 0, 0, false; end <= len(text); end++ {
		if end < len(text) && (isEscaped || text[end] != '"') {
			isEscaped = !isEscaped && text[end] == '\\'
			continue
		}
		if s.quotesSibling(text[start:end]) {
			overwrite(text[start:end])
		}
		start = end + 1
	}
}

func (s *Secrets) hasSibling(reading []byte) bool {
	for end := endingSize; end <= len(reading); end++ {
		if s.siblings.endings[endingOf(reading[:end])] && s.endsWithSibling(reading[:end]) {
			return true
		}
	}
	return false
}

func (s *Secrets) endsWithSibling(text []byte) bool {
	ending := uint32(endingOf(text))
	return slices.ContainsFunc(s.siblings.traced, func(t *apiv1.SiblingToken) bool {
		if t.Trace.GetEnding() != ending || int(t.Trace.GetLength()) > len(text) {
			return false
		}
		token := string(text[len(text)-int(t.Trace.GetLength()):])
		// An endpoint may give two services the same token, which is then masked like any of this one's.
		return bytes.Equal(fingerprintOfToken(token), t.Fingerprint) &&
			token != s.token && !slices.Contains(s.former, bearer(token))
	})
}
