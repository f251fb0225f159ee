package httpguard

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// CheckLists refuses a change after which an allowed header would not count, unless the change names it as varying.
// Two tenants' requests would otherwise pass for one.
func CheckLists(before *apiv1.ProxySettings, change *apiv1.SetServiceRequest) error {
	given, kept := change.GetSettings(), declared.LastHeaders(before)
	if change.GetReplace() {
		kept.AllowHeaders, kept.VaryingHeaders = nil, nil
	}
	for _, configured := range kept.ConfiguredHeaders {
		kept = declared.InForce(configured, kept, false)
	}
	varies := namesOf(slices.Concat(kept.VaryingHeaders, given.GetVaryingHeaders()))
	for _, entry := range slices.Concat(kept.AllowHeaders, given.GetAllowHeaders()) {
		isEntry := func(other string) bool { return strings.EqualFold(entry, other) }
		wasSo := slices.ContainsFunc(kept.AllowHeaders, isEntry) && namesOf(kept.VaryingHeaders).covers(entry)
		if varies.covers(entry) && !wasSo && !slices.ContainsFunc(given.GetVaryingHeaders(), isEntry) {
			return fmt.Errorf("%s would be allowed and yet count for nothing, since the varying headers have it; "+
				"name the varying ones more closely, or give it to --varying-headers too if it may vary", entry)
		}
	}
	return nil
}

func namesOf(entries []string) names { return newNames(strings.Join(entries, " ")) }

// entries returns the set as a list would have it.
func (n names) entries() (all []string) {
	for name := range n.whole {
		all = append(all, name)
	}
	for _, prefix := range n.prefixes {
		all = append(all, prefix+"*")
	}
	slices.Sort(all)
	return all
}

// closeness is higher the more closely the set names the header. It is 0 if the set lacks it.
func (n names) closeness(name string) (most int) {
	if n.whole[name] {
		return len(name) + 1
	}
	for _, prefix := range n.prefixes {
		if strings.HasPrefix(name, prefix) {
			most = max(most, len(prefix))
		}
	}
	return most
}

// covers reports whether the set has every header that a list's entry stands for.
func (n names) covers(entry string) bool {
	name, isPrefix := strings.CutSuffix(entry, "*")
	if isPrefix {
		n.whole = nil
	}
	return n.has(http.CanonicalHeaderKey(name))
}
