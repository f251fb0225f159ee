package node

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A replica that is behind keeps polling its peers, so it seems to wait for them although they answer.
func TestReadinessNamesALackOfRoomBeforeAnOpenPoll(t *testing.T) {
	for want, leader := range map[string]topology.NodeID{replica.LacksRoomAdvice: 1, "waiting to hear from": 0} {
		s := replica.Status{Leader: leader, LacksRoom: true, WaitingFor: []topology.NodeID{1, 2}}
		if got := replicaWait(&topology.Map{}, s); !strings.Contains(got, want) {
			t.Errorf("with leader %d, the wait is %q, want %q", leader, got, want)
		}
	}
}
