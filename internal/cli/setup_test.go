package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestARestorePrintsAResolverOnlyForItsOwnUpstream(t *testing.T) {
	const resolver = "https://old.test/resolve"
	for _, c := range []struct {
		configured, set string
		isPrinted       bool
	}{
		{"https://old.test", "", true},
		{"https://old.test", "https://old.test", true},
		{"https://old.test", "https://new.test", false},
		{"https://old.test/HIDDEN", "https://old.test/HIDDEN", false},
	} {
		commands := setupCommands(&pb.RestorePoint{
			Map: &apiv1.ClusterMap{Services: []*apiv1.Service{{Name: "bank"}}},
			Services: []*pb.ServiceSetup{{
				Service: "bank", Handler: local.HandlerHTTP,
				Settings: &apiv1.ProxySettings{Upstream: c.configured, Resolver: resolver},
			}},
			Changes: []*pb.ServiceSetup{{Service: "bank", Settings: &apiv1.ProxySettings{Upstream: c.set}}},
		})
		if slices.Contains(commands[0], resolver) != c.isPrinted {
			t.Errorf("%+v prints %s", c, strings.Join(commands[0], " "))
		}
	}
}

func TestARestorePrintsNothingOfTheFirstUpstreamForAnEditedOne(t *testing.T) {
	const first = "https://old.test"
	for configured, want := range map[string]string{
		first: "[[service set bank --upstream https://old.test --resolver https://old.test/resolve] " +
			"[service declare bank --final-status=504]]",
		"https://new.test": "[[service set bank --upstream https://new.test]]",
	} {
		commands := setupCommands(&pb.RestorePoint{
			Map: &apiv1.ClusterMap{Services: []*apiv1.Service{
				{Name: "bank", Declarations: &apiv1.Declarations{FinalStatuses: []int32{504}}},
			}},
			Services: []*pb.ServiceSetup{
				config.Service{Name: "bank", Handler: local.HandlerHTTP, Upstream: configured}.Setup(),
			},
			Changes: []*pb.ServiceSetup{
				{Service: "bank", Settings: &apiv1.ProxySettings{Resolver: first + "/resolve"}},
				{Service: "bank", UpstreamDigest: declared.Digest(first)},
			},
		})
		if got := fmt.Sprint(commands); got != want {
			t.Errorf("for %s it prints %s", configured, got)
		}
	}
}
