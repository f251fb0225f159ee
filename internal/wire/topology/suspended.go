package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// AllServices stands where the name of a suspended service would.
const AllServices = "all services"

// Scope is some services, or all.
type Scope interface {
	GetServices() []string
	GetAll() bool
}

// Covers reports whether the service is in the scope.
func Covers(scope Scope, service string) bool {
	return scope.GetAll() || slices.Contains(scope.GetServices(), service)
}

// Names reports whether a request with this scope means the suspension. "All" does not name that of one service.
func Names(scope Scope, s *apiv1.ServiceSuspension) bool {
	return scope.GetAll() == s.All && Covers(scope, s.Service)
}

// Suspended returns what a map says of the suspensions that stand.
func Suspended(step uint64, standing []*apiv1.ServiceSuspension) *apiv1.SuspendedServices {
	out := &apiv1.SuspendedServices{Step: step}
	for _, s := range standing {
		if s.All {
			out.All = true
		} else {
			out.Services = append(out.Services, s.Service)
		}
	}
	slices.Sort(out.Services)
	out.Services = slices.Compact(out.Services)
	return out
}

// SpellSuspension says what is suspended, by whom and why.
func SpellSuspension(s *apiv1.ServiceSuspension) string {
	return fmt.Sprintf("%s, by %s at %s: %q", cmp.Or(s.Service, AllServices), s.SuspendedBy, s.SuspendedAt, s.Reason)
}
