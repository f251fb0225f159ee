package guardtest

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/ledger"
)

// IsTimely reports whether a row would leave no fingerprint on the nodes when it moves to the archive.
func IsTimely(r *apiv1.Receipt) bool {
	row := ledger.Row{Key: []byte(r.Key), TimeMs: r.TimeMs}
	return row.TimelyStamp() != 0
}
