package temporalguard

import (
	"encoding/base64"
	"fmt"
	"testing"
)

func TestACarrierThatAnotherRootHeldIsNotIdle(t *testing.T) {
	const statement = `{"predicate": {"carriers": [
		{"id": "workflow", "bucket": "rebound", "shared": true},
		{"id": "idle", "parent": "workflow", "bucket": "rejected"},
		{"id": "shared", "parent": "workflow", "bucket": "rejected", "shared": true},
		{"id": "delegating", "parent": "workflow", "bucket": "rejected"},
		{"id": "helper", "parent": "delegating", "bucket": "rejected", "shared": true}]}}`
	envelope := fmt.Sprintf(`{"payload": %q}`, base64.StdEncoding.EncodeToString([]byte(statement)))
	for carrier, want := range map[string]bool{"idle": true, "shared": false, "delegating": false, "absent": false} {
		if got, err := certifiedIdle(envelope, carrier); got != want || err != nil {
			t.Errorf("%s: got %v, %v; want %v", carrier, got, err, want)
		}
	}
}
