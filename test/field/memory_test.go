package field

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestNearItsMemoryLimitANodeRefusesNewWorkUntilRootsAreRevoked(t *testing.T) {
	s := start(t, local.Spec{Env: []string{"GOMEMLIMIT=64MiB"}})
	witness := s.Nodes("authority")[0]
	var specs []*apiv1.CarrierSpec
	for i := range 1000 {
		name := fmt.Sprint(strings.Repeat("n", 120), i)
		specs = append(specs, &apiv1.CarrierSpec{Name: name, Kind: "task", Services: []string{"tickets"}})
	}
	var roots []string
	s.Until("new work is refused", func() bool {
		ctx, cancel := context.WithTimeout(s.Ctx, time.Second) // The client repeats a call that is refused for now.
		defer cancel()
		name := fmt.Sprint("r", len(roots))
		grant, err := s.Client.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: name, Services: []string{"tickets"}})
		if err == nil {
			roots = append(roots, name)
			_, err = s.Client.Spawn(ctx, &apiv1.SpawnRequest{Token: grant.Token, Carriers: specs})
		}
		if err != nil && !fleet.Passing(err) {
			t.Fatal(err)
		}
		return reason.Of(err) == reason.Overloaded && strings.Contains(s.problems(witness), "near its memory limit")
	})
	s.Acknowledge(roots...)
	must.Get(s.Client.GetCertificate(s.Ctx, fleet.First(roots[0])))
	s.Until("there is room again", func() bool { return !strings.Contains(s.problems(witness), "memory") })
	s.Commit("tickets", fleet.Effect(s.Root("afterwards", 1, "tickets")[0], "one"))
}
