package sink

import (
	"bytes"

	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// ErrSecretInKey says why an effect is forbidden whose key KeyHoldsSecret reports.
var ErrSecretInKey = reason.Invalid.Errorf("the idempotency key holds a token or an API key, which auditors would " +
	"read in the ledger; make the key from something else")

// KeyHoldsSecret reports an idempotency key that no new effect may have. An earlier effect's key still gets its replay.
func KeyHoldsSecret(key []byte) bool {
	mayHold := bytes.Contains(key, []byte("rft1_")) || bytes.Contains(key, []byte("rfk_"))
	return mayHold && revocation.Reason(string(key)) != string(key)
}
