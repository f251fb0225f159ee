package intake

import (
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/token"
)

// Credential returns the call's token, or else a permit that is not nil. Either may be empty or malformed.
func (c *Call) Credential() (text, permit []byte) {
	const first, tokenOfCheck = 1, 30
	if c.Op == framing.Check {
		text = framing.Peek(c.Request, tokenOfCheck).Bytes
	} else if c.Op != framing.Settle {
		return framing.Peek(c.Request, first).Bytes, nil
	}
	if len(text) > 0 {
		return text, nil
	}
	if permit = framing.Peek(c.Request, first).Bytes; permit == nil {
		permit = []byte{}
	}
	return nil, permit
}

// ParseToken is for a call whose credential is no permit. It parses only a token that the door has not.
func (c *Call) ParseToken() (*token.Token, error) {
	if c.Token != nil {
		return c.Token, nil
	}
	text, _ := c.Credential()
	parsed, err := token.Parse(codec.View(text))
	return &parsed, err
}
