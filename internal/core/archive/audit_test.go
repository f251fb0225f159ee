package archive

import (
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// slowReader has something happen while its offloaded job runs.
type slowReader struct {
	fifthLeader
	meanwhile func()
}

func (slowReader) CheckpointSoon() {}

func (l slowReader) Offload(_ replica.Priority, _, done func()) {
	l.meanwhile()
	done()
}

func TestAnAuditWaitsForTheFirstBatchOfASweepThatEndsMeanwhile(t *testing.T) {
	state := &pb.StreamState{Sealed: 5, RestoreFrom: 1, WholeFrom: 1}
	leader := slowReader{meanwhile: func() { state.RestoreFrom, state.WholeFrom = 6, 6 }}
	w := &Worker{
		host: Host{Leader: leader, Stream: &Stream{state: state}}, uploaded: 5,
		jobs:    jobs{config: &Config{Go: func(func()) { t.Error("it looks for a batch that is not uploaded") }}},
		auditor: auditor{passed: true, learnFrom: []byte{1}}, audit: task{busy: true},
	}
	if w.auditStore(); w.audit.busy {
		t.Error("the audit never ends")
	}
}
