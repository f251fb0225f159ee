package revocation

import "github.com/rootfence/rootfence/api/apiv1"

// Suspensions returns all that stand against an epoch.
func Suspensions(r *apiv1.Revocation) []*apiv1.Suspension {
	if r.GetSuspension() == nil {
		return nil
	}
	return append([]*apiv1.Suspension{r.Suspension}, r.Suspension.Others...)
}
