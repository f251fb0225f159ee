package revocation

import "github.com/rootfence/rootfence/api/apiv1"

// Suspensions returns all that stand against an epoch.
func Suspensions(r *apiv1.Revocation) []*apiv1.Suspension {
	if r.GetSuspension() == nil {
		return nil
	}
	return append([]*apiv1.Suspension{r.Suspension}, r.Suspension.Others...)
}

// SuspendPin returns the id under which a Suspend's set is pinned, so that a revoke with the same request id is not
// held to that set. No caller's id has a line break.
func SuspendPin(requestID string) string { return requestID + "\nsuspend" }

// ResumePin is SuspendPin for a Resume.
func ResumePin(requestID string) string { return requestID + "\nresume" }
