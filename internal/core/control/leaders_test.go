package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestLeaderZonesAreCheckedAndRecordedOnce(t *testing.T) {
	state := testState()
	state.Map.Nodes[0].Zone, state.Map.Nodes[1].Zone = "east", "west"
	set := func(zones ...string) (*apiv1.AuditEvent, error) {
		change := &pb.ChangeControl_SetLeaderZones{SetLeaderZones: &apiv1.SetLeaderZonesRequest{Zones: zones}}
		next, event, err := Decide(state, by(operatorKey, &pb.ChangeControl{Change: change}), time.UnixMilli(5))
		if err == nil {
			state = next
		}
		return event, err
	}
	refused := func(why string, zones ...string) {
		t.Helper()
		if _, err := set(zones...); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%q got %v", zones, err)
		}
	}
	refused("choose among east, west", "north")
	refused("choose among east, west", "")
	refused("named twice", "east", "east")

	for _, zones := range [][]string{{"west", "east"}, nil} {
		if event, err := set(zones...); event == nil || !slices.Equal(state.Map.LeaderZones, zones) {
			t.Errorf("%q gave %q, %v", zones, state.Map.LeaderZones, err)
		}
		if event, err := set(zones...); event != nil || err != nil {
			t.Errorf("a repeat of %q gave %v, %v", zones, event, err)
		}
	}
}
