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
	// maxPatternsRead is the most of one child that maxScopeWork could let pass.
	maxPatternsRead = maxScopeWork / workToParse
)

var errScopeWork = reason.TooLarge.Errorf("the carriers of this call have too many different patterns to check " +
	"against their parent's; spawn fewer at once, or give more of them the same allow")

// caveatsFor returns each child's caveats, given the patterns that it asks for. They share no memory with those.
func caveatsFor(parent token.Caveats, allows [][]string) (caveats []token.Caveats, err error) {
	caveats, byList := make([]token.Caveats, len(allows)), map[string]token.Caveats{}
	work, parentPatterns := 0, strings.Count(string(parent), "\t")
	for i, allow := range allows {
		if len(allow) == 0 {
			caveats[i] = parent
			continue
		}
		// No pattern has a comma, so with its length this names one valid list.
		list := strconv.Itoa(len(allow)) + "," + strings.Join(allow, ",")
		if byList[list] == "" {
			if work += len(allow) * (workToParse + parentPatterns); work > maxScopeWork {
				return nil, errScopeWork
			}
			if byList[list], err = parent.ForChild(allow); err != nil {
				return nil, err
			}
		}
		caveats[i] = byList[list]
	}
	return caveats, nil
}
