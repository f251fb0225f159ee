package outbound

import (
	"errors"
	"maps"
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
		for ; len(word) >= len(own); word = word[1:] {
			if part := string(word[:len(own)]); part != own && tokens[string(fingerprintOfToken(part))] {
				return false
			}
		}
		return true
	}
	c.hidden = append(c.hidden, p)
}
