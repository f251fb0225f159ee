package config_test

import (
	"testing"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

// fiveIn has a machine for each letter, in the zone of that name.
func fiveIn(zones string) config.Description {
	d := described(len(zones))
	d.Replicas, d.Services[0].Handler = 5, "payments"
	for i, zone := range zones {
		d.Machines[i].Zone = string(zone)
	}
	return d
}

func TestFiveReplicasOutliveTwoMachinesOrAZone(t *testing.T) {
	for _, zones := range []string{"abcde", "aabbc", "abbcc", "aaaabbc", "abcabcabc", "aaaaabcd", "abcdefghijklm"} {
		plan := must.Get(config.Generate(fiveIn(zones)))
		for _, g := range plan.Map.Groups {
			hosts, inZone := map[string]bool{}, map[string]int{}
			for _, id := range g.Members {
				zone := plan.Map.Nodes[id-1].Zone
				if hosts[plan.Nodes[id-1].Host], inZone[zone] = true, inZone[zone]+1; inZone[zone] > 2 {
					t.Errorf("%s: most of %s is in %s", zones, g.Name, zone)
				}
			}
			if len(hosts) != 5 {
				t.Errorf("%s: %s is on %v", zones, g.Name, hosts)
			}
		}
		crm := config.ServiceDescription{Name: "crm", External: true, Partitions: 1}
		if added := must.Get(plan.AddService(crm, nil, 0)); len(added) != 5 {
			t.Errorf("%s: an added service has %d nodes", zones, len(added))
		}
	}
}

func TestFiveReplicasThatWouldNotHelpAreRefused(t *testing.T) {
	for _, zones := range []string{"abc", "abcd", "aaabc"} {
		_, err := config.Generate(fiveIn(zones))
		wantError(t, err, "need as many machines")
	}
	for _, replicas := range []int{-1, 1, 4, 7} {
		d := fiveIn("abcdefg")
		d.Replicas = replicas
		_, err := config.Generate(d)
		wantError(t, err, "set it to 3 or 5")
	}
}
