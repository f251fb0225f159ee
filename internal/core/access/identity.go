package access

import (
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// OwnRevoker lets each identity of a trust stop the roots that it created.
const OwnRevoker Role = revokerPrefix + "self"

// nameSeparator follows the trust's name in an identity's. No key's name has one.
const nameSeparator = "/"

// clockLeeway is how far a node's clock may differ from an issuer's.
const clockLeeway = 30 * time.Second

// MaxToken is the most bytes in a token. It leaves room for a call's other headers.
const MaxToken = 12 << 10

// IsToken reports whether a credential is meant as a JSON Web Token: three parts, the first of which encodes a "{".
// A token that is too long may have been cut on its way, and so have fewer parts.
func IsToken(credential string) bool {
	return strings.HasPrefix(credential, "e") &&
		(strings.Count(credential, ".") == 2 || len(credential) > MaxToken)
}

// IsIdentity reports whether an actor's name has the form of an identity's.
func IsIdentity(name string) bool { return strings.Contains(name, nameSeparator) }

// Identity is the holder of a token that some trusts accept. The zero value may do nothing.
type Identity struct {
	Name  string
	Roles []string
	// Labels are put on each root that it creates.
	Labels map[string]string
	// OperatorBy is a trust that makes it an operator, or nil.
	OperatorBy *apiv1.Trust
	// The token is valid between these times.
	From, Until time.Time
}

// CheckTime refuses a token that is not valid now.
func (who *Identity) CheckTime(now time.Time) error {
	switch {
	case now.Add(-clockLeeway).After(who.Until):
		return reason.Unauthenticated.Errorf("the token of %q expired at %s; get a new one, or sign in again",
			who.Name, who.Until.UTC().Format(time.RFC3339))
	case now.Add(clockLeeway).Before(who.From):
		return reason.Unauthenticated.Errorf("the token of %q is valid only from %s; check the clocks",
			who.Name, who.From.UTC().Format(time.RFC3339))
	}
	return nil
}

// Authorize is Authorizer.Authorize. Not even an operator may act as an edge, which learns secrets that last.
func (who *Identity) Authorize(anyOf ...Role) (actor string, err error) {
	for _, role := range anyOf {
		if _, isEdges := role.EdgeFor(); isEdges || role == Edge {
			return "", reason.Forbidden.Errorf("this call is an edge's, and needs an API key")
		}
	}
	if !allows(who.Roles, anyOf) {
		return "", reason.Forbidden.Errorf("the identity %q has the roles %s; this call needs the role %s",
			who.Name, strings.Join(who.Roles, ", "), alternatives(anyOf))
	}
	return who.Name, nil
}

// Rights is Authorizer.Rights.
func (who *Identity) Rights() *pb.Rights { return rightsOf(who.Roles) }

// RevokesOnly is Authorizer.RevokesOnly. Unlike a key, an identity can lose a role while its call is under way.
// So one that has no role for the call is limited to an issuer that cannot exist.
func (who *Identity) RevokesOnly(lifting ...Role) []string {
	issuers, lifted := limitOf(who.Roles, lifting)
	if issuers == nil && !lifted {
		return []string{"no issuer"}
	}
	return issuers
}
