package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// The replaced node runs on, hears no more news, and lets requests without a token pass while its lease lasts.
func TestObserveModeOutlastsTheLeaseOfAReplacedNode(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{{Name: "orders", External: true}}})
	r.run("service observe orders on")
	r.run("node add sink-3 --like sink-0")
	r.serve("sink-3")
	r.awaitHealthy()
	began := time.Now()
	r.run("node replace sink-0 sink-3")
	for ctx := r.ctx(); ; {
		said, _, code := r.try("service observe orders off")
		if code == 0 {
			break
		}
		if !strings.Contains(said, "sink-0") && time.Since(began) < control.KeyLease || ctx.Err() != nil {
			t.Fatalf("it exits %d with %q", code, said)
		}
	}
	if waited := time.Since(began); waited < control.KeyLease {
		t.Errorf("observe mode was called off after %v, within the replaced node's lease", waited)
	}
}
