package control

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// FindKey returns the key with that name, or nil.
func FindKey(state *pb.ControlState, name string) *pb.StoredKey {
	return find(state.Keys, func(k *pb.StoredKey) bool { return k.Key.Name == name })
}

func find[T any](items []*T, match func(*T) bool) *T {
	if at := slices.IndexFunc(items, match); at >= 0 {
		return items[at]
	}
	return nil
}

func (d *draft) createKey(wanted *pb.StoredKey) (*apiv1.AuditEvent, error) {
	name := wanted.GetKey().GetName()
	if err := limits.Name("the key's name", name); err != nil {
		return nil, err
	}
	roles, err := d.checkRoles(name, wanted.Key.Roles)
	if err != nil {
		return nil, err
	}
	if old := FindKey(d.ControlState, name); old != nil {
		if bytes.Equal(old.Hash, wanted.Hash) && slices.Equal(old.Key.Roles, roles) && old.Key.RevokedBy == "" {
			return nil, nil
		}
		return nil, reason.Invalid.Errorf("a key named %q exists or was revoked, and names are never reused; "+
			"choose another name", name)
	}
	if len(wanted.Hash) != sha256.Size ||
		slices.ContainsFunc(d.Keys, func(k *pb.StoredKey) bool { return bytes.Equal(k.Hash, wanted.Hash) }) {
		return nil, reason.Invalid.Errorf("the secret is missing or belongs to another key; draw a new one")
	}
	if len(d.Keys) >= limits.APIKeys {
		return nil, reason.TooLarge.Errorf("the cluster has made %d keys, which is the limit; share an existing key",
			limits.APIKeys)
	}
	key := &apiv1.Key{Name: name, Roles: roles, CreatedBy: d.actor, CreatedMs: d.timeMs}
	d.Keys = append(d.Keys, &pb.StoredKey{Key: key, Hash: wanted.Hash})
	return &apiv1.AuditEvent{Action: "create-key", Target: name, Detail: strings.Join(roles, ", ")}, nil
}

// checkRoles returns a new key's roles, sorted and distinct. An issuer may be the revoker of its own roots.
func (d *draft) checkRoles(key string, roles []string) ([]string, error) {
	const choices = "operator, issuer, issuer:KEY, revoker, revoker:KEY, auditor, attester, " +
		"service:NAME, edge or edge:NAME"
	if len(roles) == 0 {
		return nil, reason.Invalid.Errorf("the key has no role; give it %s", choices)
	}
	if err := limits.Count("roles", len(roles), limits.RolesPerKey); err != nil {
		return nil, err
	}
	for _, text := range roles {
		switch role := access.Role(text); role {
		case access.Operator, access.Issuer, access.Revoker, access.Auditor, access.Edge, access.Attester:
		default:
			name, namesKey := role.IssuerFor()
			if issuer, ok := role.RevokerFor(); ok {
				if name, namesKey = issuer, true; issuer == key {
					continue
				}
			}
			if namesKey {
				if FindKey(d.ControlState, name) == nil {
					return nil, noSuchKey(name)
				}
				continue
			}
			service, ok := role.Service()
			if !ok {
				service, ok = role.EdgeFor()
			}
			if !ok {
				return nil, reason.Invalid.Errorf("the role %.60q is unknown; use %s", text, choices)
			}
			if d.service(service) == nil {
				return nil, reason.NotFound.Errorf("the cluster has no service %.60q; add the service before its key",
					service)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(roles))), nil
}

func (d *draft) revokeKey(name string) (*apiv1.AuditEvent, error) {
	stored := FindKey(d.ControlState, name)
	if stored == nil {
		return nil, noSuchKey(name)
	}
	if stored.Key.RevokedBy != "" {
		return nil, nil
	}
	stored.Key.RevokedBy, stored.Key.RevokedMs = d.actor, d.timeMs
	if !slices.ContainsFunc(d.Keys, isLiveOperator) {
		return nil, reason.Invalid.Errorf("%q is the last operator key, "+
			"and nobody could operate the cluster without it; create another first", name)
	}
	return &apiv1.AuditEvent{Action: "revoke-key", Target: name}, nil
}

func noSuchKey(name string) error {
	return reason.NotFound.Errorf("no key is named %.80q; `rootfence key list` shows the names", name)
}

func isLiveOperator(k *pb.StoredKey) bool {
	return k.Key.RevokedBy == "" && slices.Contains(k.Key.Roles, string(access.Operator))
}

// RevokedItself recognizes the retry of a call in which the named key revoked itself.
func RevokedItself(state *pb.ControlState, secret, name string) bool {
	stored, hash := FindKey(state, name), access.Hash(secret)
	return stored != nil && stored.Key.RevokedBy == name && bytes.Equal(stored.Hash, hash[:])
}
