package intake

import "github.com/rootfence/rootfence/internal/wire/framing"

// Credential returns the call's token, or else a permit that is not nil. Either may be empty or malformed.
func (c *Call) Credential() (token, permit []byte) {
	const first, tokenOfCheck = 1, 30
	if c.Op == framing.Check {
		token = framing.Peek(c.Request, tokenOfCheck).Bytes
	} else if c.Op != framing.Settle {
		return framing.Peek(c.Request, first).Bytes, nil
	}
	if len(token) > 0 {
		return token, nil
	}
	if permit = framing.Peek(c.Request, first).Bytes; permit == nil {
		permit = []byte{}
	}
	return nil, permit
}
