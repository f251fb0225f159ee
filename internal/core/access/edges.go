package access

import (
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Edge is the role of an edge that the services share. It stands for EdgeFor each service with no edge of its own.
const Edge Role = "edge"

const edgePrefix = "edge:"

// EdgeFor returns the role of a service's own edge. It includes Service, and may learn the upstream's secrets.
func EdgeFor(service string) Role { return Role(edgePrefix + service) }

// EdgeFor returns the service whose own edge has the role, if there is one.
func (r Role) EdgeFor() (service string, ok bool) { return strings.CutPrefix(string(r), edgePrefix) }

// OwnEdges has the services that have had an edge of their own.
type OwnEdges map[string]bool

// FindOwnEdges counts revoked keys too, so that revoking one key never gives another more rights.
func FindOwnEdges(stored []*pb.StoredKey) OwnEdges {
	own := OwnEdges{}
	for _, k := range stored {
		for _, role := range k.Key.GetRoles() {
			if service, ok := Role(role).EdgeFor(); ok {
				own[service] = true
			}
		}
	}
	return own
}

// AllowsShared reports whether Edge stands for one of the roles.
func (own OwnEdges) AllowsShared(roles []Role) bool {
	return slices.ContainsFunc(roles, func(role Role) bool {
		service, ok := role.Service()
		if !ok {
			service, ok = role.EdgeFor()
		}
		return ok && !own[service]
	})
}
