package spawnapi

import (
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	// maxScopeWork bounds the comparisons of patterns in one call, which all roots' spawns may wait behind.
	maxScopeWork = 300_000
	// workToParse is what reading a pattern costs, in comparisons.
	workToParse = 16
)

var errScopeWork = reason.TooLarge.Errorf("the carriers of this call have too many different patterns to check " +
	"against their parent's; spawn fewer at once, or give more of them the same allow")

// takeCaveats moves the children's scopes from their specs, which go to the log, to the spawn, for their tokens.
func (s *spawn) takeCaveats() (err error) {
	var byList map[string]token.Caveats
	work, parentPatterns := 0, strings.Count(string(s.parent.Caveats), "\t")
	for i, child := range s.children {
		if len(child.Allow) == 0 {
			continue
		}
		if s.caveats == nil {
			s.caveats = map[int]token.Caveats{}
		}
		if byList == nil {
			byList = map[string]token.Caveats{}
		}
		// No pattern has a comma, so with its length this names one valid list.
		list := strconv.Itoa(len(child.Allow)) + "," + strings.Join(child.Allow, ",")
		if byList[list] == "" {
			if work += len(child.Allow) * (workToParse + parentPatterns); work > maxScopeWork {
				return errScopeWork
			}
			if byList[list], err = s.parent.Caveats.ForChild(child.Allow); err != nil {
				return err
			}
		}
		s.caveats[i], child.Allow = byList[list], nil
	}
	return nil
}

func (s *spawn) caveatsOf(child int) token.Caveats {
	if own, ok := s.caveats[child]; ok {
		return own
	}
	return s.parent.Caveats
}
