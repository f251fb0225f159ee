package control

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnOlderTokenKeyIsHonouredOnlyUnderTheLease(t *testing.T) {
	const retired, older, active, added = 1, 2, 3, 4
	state := testState()
	state.Map.Retired = &apiv1.RetiredSecrets{OldestTokenKey: older}
	c := must.Get(NewCache(state, t.TempDir(), topology.HighestVersion))
	for age, wantOlder := range map[time.Duration]error{-time.Hour: nil, KeyLease: reason.StaleView} {
		c.lease.Store(&lease{asked: time.Now().Add(-age)})
		wanted := map[uint16]error{retired: reason.Unauthenticated, older: wantOlder, active: nil, added: nil}
		for id, want := range wanted {
			if err := c.CheckTokenKey(id, active); !errors.Is(err, want) {
				t.Errorf("with a lease %v old, key %d gave %v", age, id, err)
			}
		}
	}
}

func TestANodeThatHasNotHeardFromTheControlGroupHonoursNoTokenKey(t *testing.T) {
	c := must.Get(NewCache(testState(), t.TempDir(), topology.HighestVersion))
	if err := c.CheckTokenKey(1, 1); !errors.Is(err, reason.StaleView) {
		t.Errorf("its own active key, which may be from before a rotation, gave %v", err)
	}
}

func TestATokenWaitsForTheFirstLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must.Get(NewCache(testState(), t.TempDir(), topology.HighestVersion))
		time.AfterFunc(renewalWait/2, func() { close(c.lease.Swap(&lease{asked: time.Now()}).replaced) })
		if err := c.CheckTokenKey(1, 1); err != nil {
			t.Error(err)
		}
	})
}
