// Package access decides what the holder of an API key may do.
//
// A secret is never stored, only its hash. A key that is unknown or revoked
// may do nothing, and an operator's key may do everything.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// Role is a set of calls that a key may make.
type Role string

// The roles, besides those that name a service or a key.
const (
	Issuer   Role = "issuer"
	Revoker  Role = "revoker"
	Auditor  Role = "auditor"
	Operator Role = "operator"
	// Attester may only say that a container has exited.
	Attester Role = "attester"
	// LimitedRevoker stands for every role revoker:KEY. A call that accepts it must keep to Authorizer.RevokesOnly.
	LimitedRevoker Role = revokerPrefix + "KEY"
)

const (
	servicePrefix = "service:"
	issuerPrefix  = "issuer:"
	revokerPrefix = "revoker:"
)

// IssuerFor returns the role of an issuer that may also use the roots of the named key, as its successor does.
func IssuerFor(key string) Role { return Role(issuerPrefix + key) }

// IssuerFor returns the key whose roots the role may use, if there is one.
func (r Role) IssuerFor() (key string, ok bool) { return strings.CutPrefix(string(r), issuerPrefix) }

// RevokerFor returns the key whose roots the role may stop, if it is limited to those.
func (r Role) RevokerFor() (key string, ok bool) { return strings.CutPrefix(string(r), revokerPrefix) }

// includes reports whether a key with this role may make the calls of the other.
func (r Role) includes(other Role) bool {
	_, succeeds := r.IssuerFor()
	_, limited := r.RevokerFor()
	service, isEdges := r.EdgeFor()
	named, isService := other.Service()
	return r == other || isEdges && isService && service == named ||
		succeeds && other == Issuer || limited && other == LimitedRevoker
}

// Service returns the role that admits and settles the effects of one service.
func Service(name string) Role { return Role(servicePrefix + name) }

// Service returns the service that the role is for, if it is for one.
func (r Role) Service() (name string, ok bool) { return strings.CutPrefix(string(r), servicePrefix) }

// Authorizer checks keys. It is safe for concurrent use.
type Authorizer interface {
	// Authorize returns the name of a key that has one of the roles. Its error is
	// UNAUTHENTICATED or FORBIDDEN, or STALE_VIEW if it cannot tell whether the key is revoked.
	Authorize(key string, anyOf ...Role) (actor string, err error)
	// Rights says whose roots a key that Authorize has accepted may use, besides its own.
	Rights(key string) *pb.Rights
	// RevokesOnly returns the issuers to whose roots such a key is limited, as a revoker.
	// It is nil if the key has no such role, or is also an operator, a revoker or one of lifting.
	RevokesOnly(key string, lifting ...Role) []string
	// Labels returns those that the caller's new roots must have. Do not change them.
	Labels(key string) (map[string]string, error)
}

// Prefix starts every secret, so that a scanner can find one that has leaked.
const Prefix = "rfk_"

const (
	secretBytes = 32
	secretLen   = len(Prefix) + 2*secretBytes
)

// NewKey draws a secret.
func NewKey() string {
	var random [secretBytes]byte
	rand.Read(random[:])
	return Prefix + hex.EncodeToString(random[:])
}

// CheckSecret checks that a secret has the form that NewKey gives.
func CheckSecret(secret string) error {
	digits, ok := strings.CutPrefix(secret, Prefix)
	if !ok || len(secret) != secretLen || strings.Trim(digits, "0123456789abcdef") != "" {
		return reason.Invalid.Errorf(
			"a secret is %q and %d random bytes in lower-case hexadecimal; send one of that form, or none",
			Prefix, secretBytes)
	}
	return nil
}

// Hash returns what is stored for a secret. With 256 random bits, it needs no salt or stretching.
func Hash(secret string) [sha256.Size]byte {
	var onStack [secretLen]byte
	return sha256.Sum256(append(onStack[:0], secret...))
}

// Keys is a fixed set of keys, indexed by hash.
type Keys map[[sha256.Size]byte]*pb.StoredKey

// Index makes a set of the stored keys, which must not change afterwards.
func Index(stored []*pb.StoredKey) Keys {
	keys := make(Keys, len(stored))
	for _, k := range stored {
		if len(k.Hash) == sha256.Size {
			keys[[sha256.Size]byte(k.Hash)] = k
		}
	}
	return keys
}

// Authorize implements Authorizer.
func (keys Keys) Authorize(secret string, anyOf ...Role) (actor string, err error) {
	if secret == "" {
		return "", reason.Unauthenticated.Errorf("this call needs an API key; send it as \"Authorization: Bearer KEY\"")
	}
	key := keys[Hash(secret)].GetKey()
	if key == nil {
		return "", reason.Unauthenticated.Errorf(
			"the API key is unknown to this cluster; check that it is whole, or ask an operator for one")
	}
	if key.RevokedBy != "" {
		return "", reason.Unauthenticated.Errorf("the API key %q was revoked; ask an operator for a new one", key.Name)
	}
	if allows(key.Roles, anyOf) {
		return key.Name, nil
	}
	return "", reason.Forbidden.Errorf("the API key %q has the roles %s; this call needs a key with the role %s",
		key.Name, strings.Join(key.Roles, ", "), alternatives(anyOf))
}

func allows(roles []string, anyOf []Role) bool {
	for _, role := range roles {
		if Role(role) == Operator || slices.ContainsFunc(anyOf, Role(role).includes) {
			return true
		}
	}
	return false
}

// Rights implements Authorizer.
func (keys Keys) Rights(secret string) *pb.Rights {
	return rightsOf(keys[Hash(secret)].GetKey().GetRoles())
}

func rightsOf(roles []string) *pb.Rights {
	rights := &pb.Rights{}
	for _, role := range roles {
		rights.Operator = rights.Operator || Role(role) == Operator
		if name, ok := Role(role).IssuerFor(); ok {
			rights.Issuers = append(rights.Issuers, name)
		}
	}
	return rights
}

// Labels implements Authorizer. Only identities have any.
func (Keys) Labels(string) (map[string]string, error) { return nil, nil }

// RevokesOnly implements Authorizer.
func (keys Keys) RevokesOnly(secret string, lifting ...Role) []string {
	issuers, _ := limitOf(keys[Hash(secret)].GetKey().GetRoles(), lifting)
	return issuers
}

func limitOf(roles []string, lifting []Role) (issuers []string, lifted bool) {
	for _, text := range roles {
		role := Role(text)
		if role == Operator || role == Revoker || slices.Contains(lifting, role) {
			return nil, true
		}
		if name, ok := role.RevokerFor(); ok {
			issuers = append(issuers, name)
		}
	}
	return issuers, false
}

func alternatives(roles []Role) string {
	var text strings.Builder
	for _, role := range roles {
		if role != Operator && role != LimitedRevoker && role != Edge {
			text.WriteString(string(role) + " or ")
		}
	}
	return text.String() + string(Operator)
}
