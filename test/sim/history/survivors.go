package history

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
)

// CheckSurvivors holds that a final status shows the rebound and indeterminate carriers of its certificate.
func CheckSurvivors(root *Root, status *apiv1.Revocation, c *certificate.Certificate) {
	if !c.Final {
		return
	}
	if int(status.Rebound) != c.Counts.Rebound || int(status.Indeterminate) != c.Counts.Indeterminate {
		Violate(P4, "the status of %s has %d rebound and %d indeterminate carriers, and its certificate has %s",
			root, status.Rebound, status.Indeterminate, c.Counts)
	}
	const namedOfEach = 10
	want := min(c.Counts.Rebound, namedOfEach) + min(c.Counts.Indeterminate, namedOfEach)
	if len(status.Survivors) != want {
		Violate(P4, "the status of %s names %d survivors, not %d", root, len(status.Survivors), want)
	}
	for _, s := range status.Survivors {
		agrees := func(placed certificate.Carrier) bool {
			sameHolder := placed.ReboundTo == s.ReboundTo && placed.ReboundToEpoch == s.ReboundToEpoch
			return placed.ID == s.Carrier && placed.Name == s.Name && string(placed.Bucket) == s.Bucket &&
				(placed.Bucket != certificate.Rebound || sameHolder)
		}
		if !slices.ContainsFunc(c.Carriers, agrees) {
			Violate(P4, "the status of %s names a survivor that its certificate places otherwise: %v", root, s)
		}
	}
}
