package cli

import (
	"cmp"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestASigningKeyIsKeptWhileACertificateMayNeedIt(t *testing.T) {
	keys := config.SecretList{Active: 2, Keys: map[uint16][]byte{2: make([]byte, 32)}}
	plan := &config.Plan{Secrets: &config.Secrets{Signing: map[string]config.SecretList{certificate.Authority: keys}}}
	for name, tc := range map[string]struct {
		known  bool
		needed []string
		retire bool
	}{
		"all are stored":           {known: true, retire: true},
		"only the new key is owed": {known: true, needed: []string{"authority-2"}, retire: true},
		"the old key is owed":      {known: true, needed: []string{"authority-1", "authority-2"}},
		"the shard has not said":   {},
	} {
		health := &apiv1.Health{Groups: []*apiv1.GroupHealth{
			{Kind: topology.KindSink},
			{Kind: topology.KindAuthority, SigningKeysKnown: tc.known, SigningKeysNeeded: tc.needed},
		}}
		if err := checkSignaturesStored(plan, health); (err == nil) != tc.retire {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASigningKeyIsNotRetiredWhileARestoreMayNeedIt(t *testing.T) {
	const hourMs = 3_600_000
	type point = apiv1.RestorePointHealth
	swept := &apiv1.ArchiveHealth{}
	for name, tc := range map[string]struct {
		archives bool
		archive  *apiv1.ArchiveHealth
		point    *point
		retire   bool
	}{
		"there is no archive":     {retire: true},
		"the sweep has ended":     {archives: true, archive: &apiv1.ArchiveHealth{}, retire: true},
		"the sweep is under way":  {archives: true, archive: &apiv1.ArchiveHealth{NeedsOlderKey: true}},
		"the group is suspect":    {archives: true, archive: &apiv1.ArchiveHealth{Suspect: true}},
		"the leader has not said": {archives: true},
		"uploads fail":            {archives: true, archive: &apiv1.ArchiveHealth{Failure: "down"}},
		"uploads hang":            {archives: true, archive: &apiv1.ArchiveHealth{LagMs: hourMs}},
		"there is no point":       {archives: true, archive: swept, point: &point{}},
		"points fail":             {archives: true, archive: swept, point: &point{Number: 1, Failure: "down"}},
		"the point is old":        {archives: true, archive: swept, point: &point{Number: 1, AgeMs: hourMs}},
		"the point is stale":      {archives: true, archive: swept, point: &point{Number: 1, Stale: []string{"a"}}},
	} {
		health := &apiv1.Health{
			Nodes:  []*apiv1.NodeHealth{{Status: &apiv1.NodeStatus{Archives: tc.archives}}},
			Groups: []*apiv1.GroupHealth{{Kind: topology.KindControl}, {Kind: topology.KindSink, Archive: tc.archive}},
		}
		health.RestorePoint = cmp.Or(tc.point, &point{Number: 1})
		if err := checkArchiveSwept(health); (err == nil) != tc.retire {
			t.Errorf("%s: %v", name, err)
		}
	}
}
