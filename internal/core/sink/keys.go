package sink

import (
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// ErrSecretInKey says why an effect is forbidden whose key KeyHoldsSecret reports.
var ErrSecretInKey = reason.Invalid.Errorf("the idempotency key holds a token or an API key, which auditors would " +
	"read in the ledger; make the key from something else")

// KeyHoldsSecret reports an idempotency key that no new effect may have. An earlier effect's key still gets its replay.
func KeyHoldsSecret(key []byte) bool { return revocation.HoldsOwnSecret(codec.View(key)) }
