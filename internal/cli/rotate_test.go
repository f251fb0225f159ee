package cli

import (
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
