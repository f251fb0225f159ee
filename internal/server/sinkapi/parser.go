package sinkapi

import (
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/token"
)

// parser reads tokens and permits, and remembers the last of each. So a call that was read to find its service is
// not read again to check it. A parser verifies nothing, and must not outlive the memory of its calls.
type parser struct {
	lastToken  parsed[token.Token]
	lastPermit parsed[permitid.ID]
}

type parsed[T any] struct {
	text  string
	value T
	err   error
}

func (p *parsed[T]) of(text string, parse func(string) (T, error)) (T, error) {
	if text == "" || text != p.text {
		p.value, p.err = parse(text)
		p.text = text
	}
	return p.value, p.err
}

func (p *parser) token(text string) (token.Token, error) { return p.lastToken.of(text, token.Parse) }

// permit must always be given the same cluster.
func (p *parser) permit(text, cluster string) (permitid.ID, error) {
	return p.lastPermit.of(text, func(text string) (permitid.ID, error) { return permitid.Parse(text, cluster) })
}
