package guard

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/token"
)

// KeyScope says which calls with the same key and payload have the same upstream key.
// A permit's holder ends with it and ident.GuardMark, so that a resolver derives the key that was sent.
type KeyScope string

// The scopes.
const (
	// RootScope is every service and every carrier of one birth root's id. An id that was created before
	// cluster version 3 keeps it for good, since upstreams remember the keys that it has sent.
	RootScope KeyScope = ""
	// ServiceScope is one service, and every carrier of one birth root's id.
	ServiceScope KeyScope = "~s"
	// CarrierScope is one service and one carrier.
	CarrierScope KeyScope = "~c"
)

func scopeFor(t token.Token, e *Effect) KeyScope {
	switch {
	case !t.ScopedKeys:
		return RootScope
	case e.Distinct:
		return CarrierScope
	}
	return ServiceScope
}

func scopeOfHolder(holder string) KeyScope {
	for _, scope := range []KeyScope{ServiceScope, CarrierScope} {
		if strings.HasSuffix(holder, string(scope)+ident.GuardMark) {
			return scope
		}
	}
	return RootScope
}

// UpstreamKey returns an idempotency key for the upstream, in the form of a UUID. It depends only on the
// agent's key, the payload and the KeyScope, so the upstream's own deduplication holds across a retry,
// a sibling and a new epoch. A call without a key needs a random Effect.Key.
func (a Attempt) UpstreamKey() string {
	// No name and no key holds a zero byte.
	scope := a.Carrier.Birth.Name()
	switch a.KeyScope {
	case RootScope:
	case ServiceScope:
		scope = a.Service + "\x00" + scope
	case CarrierScope:
		scope = a.Service + "\x00\x00" + a.Carrier.String()
	}
	input := append(append(make([]byte, 0, 256), "rootfence upstream key\x00"...), scope...)
	input = append(append(input, 0), a.Key...)
	sum := sha256.Sum256(append(append(input, 0), a.PayloadDigest...))
	sum[6], sum[8] = sum[6]&0x0f|0x40, sum[8]&0x3f|0x80
	text := hex.AppendEncode(make([]byte, 0, 36), sum[:4])
	for _, part := range [...][]byte{sum[4:6], sum[6:8], sum[8:10], sum[10:16]} {
		text = hex.AppendEncode(append(text, '-'), part)
	}
	return string(text)
}
