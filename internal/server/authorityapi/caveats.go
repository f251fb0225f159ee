package authorityapi

import (
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// takeCaveats moves the children's scopes from their specs, which go to the log, to the spawn, for their tokens.
func (s *spawn) takeCaveats(m *topology.Map) (err error) {
	for i, child := range s.children {
		if len(child.Allow) == 0 {
			continue
		}
		if m.ClusterVersion() < topology.FourthVersion {
			return reason.Invalid.Errorf("allow needs cluster version 4; finish upgrading the cluster")
		}
		if s.caveats == nil {
			s.caveats = map[int]token.Caveats{}
		}
		if s.caveats[i], err = s.parent.Caveats.ForChild(child.Allow); err != nil {
			return err
		}
		child.Allow = nil
	}
	return nil
}

func (s *spawn) caveatsOf(child int) token.Caveats {
	if own, ok := s.caveats[child]; ok {
		return own
	}
	return s.parent.Caveats
}
