package outbound

import (
	"bytes"
	"encoding/base64"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Several services may stand before one API, which may quote the OAuth token of one to the agents of another.
// Services do not tell each other their secrets, so a proxy knows of those tokens only from the cluster's record.

var errSiblingsToken = errors.New("it quotes another service's OAuth token; give each service a client of its own")

// siblingTokens has the fingerprints of other services' tokens that may be of this proxy's client.
// It is nil only if no other service is known to use OAuth.
type siblingTokens map[string]bool

func (k *Keeper) learnSiblings(answer *apiv1.NoteSecretsResponse) {
	var tokens siblingTokens
	if !answer.GetAloneWithTokens() {
		tokens = siblingTokens{}
		for _, f := range answer.GetSiblingTokens() {
			tokens[string(f)] = true
		}
	}
	if (tokens == nil) != (k.siblings == nil) || !maps.Equal(tokens, k.siblings) {
		k.siblings = tokens
		k.publish(k.current.file)
	}
}

// doubtSiblings follows doubtTokensLike, and finds the bare tokens that have no telling prefix, as a JWT has.
// One client's tokens are taken to have one length.
func (c *Credential) doubtSiblings(own string, tokens siblingTokens) {
	if len(tokens) == 0 || strings.HasPrefix(own, "eyJ") {
		return
	}
	p := newPattern(`[\w.~+/=-]{8,}`, "", errSiblingsToken)
	p.isData = func(word []byte) bool {
		return len(word) < len(own) ||
			!slices.ContainsFunc(readingsOf(word), func(text []byte) bool { return tokens.areIn(text, own) })
	}
	c.hidden = append(c.hidden, p)
}

// areIn reports whether text has one of the tokens, other than own.
func (tokens siblingTokens) areIn(text []byte, own string) bool {
	for word := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		for ; len(word) >= len(own); word = word[1:] {
			if part := string(word[:len(own)]); part != own && tokens[string(fingerprintOfToken(part))] {
				return true
			}
		}
	}
	return false
}

// toStandardBase64 turns what neither alphabet has into zero bits, so that decoding goes on after it.
var toStandardBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "A", ".", "A", "~", "A")

// readingsOf returns a word, and what it means as base64, wherever in the word that may begin.
func readingsOf(word []byte) [][]byte {
	const group = 4
	readings, standard := [][]byte{word}, toStandardBase64.Replace(string(word))+"AAA"
	for start := range group {
		rest := standard[start:]
		if text, err := base64.StdEncoding.DecodeString(rest[:len(rest)-len(rest)%group]); err == nil {
			readings = append(readings, text)
		}
	}
	return readings
}
