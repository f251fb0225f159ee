package gate

import (
	"crypto/rand"
	"time"

	"github.com/rootfence/rootfence/client"
)

// NewKey returns a random key for a call that has none. It carries its time, so its row leaves no fingerprint on the
// nodes when it moves to the archive. The present is the right time here, since no later call derives this key again.
func NewKey() string {
	random := rand.Text()
	if key, err := client.StampedKey(time.Now(), random); err == nil {
		return key
	}
	return random // No stamp can hold what the clock says.
}
