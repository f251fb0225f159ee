package control

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// operatorOf authorizes a change. An identity may not make one that would give it more rights, or lasting ones.
func operatorOf(state *pb.ControlState, change *pb.ChangeControl) (actor string, err error) {
	who := change.Operator
	if who == nil {
		return access.Index(state.Keys).Authorize(change.Secret, access.Operator)
	}
	switch change.Change.(type) {
	case *pb.ChangeControl_CreateKey, *pb.ChangeControl_SetTrust, *pb.ChangeControl_RemoveTrust,
		*pb.ChangeControl_RegisterKeys:
		return "", reason.Forbidden.Errorf("%q is an identity, which may not add keys or change trusts; "+
			"use an operator's API key", who.Name)
	}
	if !slices.ContainsFunc(state.Trusts, func(t *apiv1.Trust) bool { return proto.Equal(t, who.Trust) }) {
		return "", reason.Unavailable.Errorf("the trust %q has just changed; try again", who.Trust.GetName())
	}
	return who.Name, nil
}

func checkTrust(t *apiv1.Trust) error {
	err := cmp.Or(limits.Name("the trust's name", t.GetName()), limits.URL("the issuer", t.GetIssuer()))
	if err != nil {
		return err
	}
	err = cmp.Or(limits.Text("the audience", t.Audience, limits.Label), checkConditions(t),
		limits.Count("labels", len(t.Labels), min(limits.TrustItems, limits.LabelsPerRoot)),
		limits.Count("scopes", len(t.Scopes), limits.TrustItems))
	if t.KeysUrl != "" {
		err = cmp.Or(err, limits.URL("the URL of its keys", t.KeysUrl))
	}
	texts := slices.Concat(t.Subjects, t.Scopes, []string{t.Issuer, t.Audience, cmp.Or(t.NameClaim, "sub")})
	for _, pairs := range []map[string]string{t.Claims, t.Labels} {
		texts = slices.Concat(texts, slices.Sorted(maps.Keys(pairs)), slices.Sorted(maps.Values(pairs)))
	}
	for _, text := range texts {
		if text != strings.TrimSpace(text) {
			return reason.Invalid.Errorf("%.100q has a space at one end; remove it", text)
		}
		err = cmp.Or(err, limits.Text("a setting of the trust", text, limits.Label),
			revocation.CheckNoSecret("a setting of the trust", text))
	}
	if t.CaPem != "" && (len(t.CaPem) > limits.TrustCAs || strings.Contains(t.CaPem, "PRIVATE KEY") ||
		!x509.NewCertPool().AppendCertsFromPEM([]byte(t.CaPem))) {
		return reason.Invalid.Errorf("the certificate authorities must be at most %d bytes of PEM, with no private key",
			limits.TrustCAs)
	}
	return err
}

// checkConditions lets a trust match every subject only if it says so.
func checkConditions(t *apiv1.Trust) error {
	patterns := slices.Concat(t.Subjects, slices.Sorted(maps.Values(t.Claims)))
	if t.AnySubject == (len(patterns) > 0) {
		return reason.Invalid.Errorf("say whose tokens are trusted: either give subjects or claims, " +
			"or trust everyone who can get a token from the issuer with --any-subject")
	}
	for _, pattern := range patterns {
		fixed := strings.Trim(pattern, "*")
		if fixed == "" || len(pattern) > len(fixed)+1 || strings.Contains(fixed, "*") {
			return reason.Invalid.Errorf("the pattern %.100q is not allowed; write some text, "+
				"with at most one * at its start or its end", pattern)
		}
	}
	for _, common := range []string{"iss", "aud", "/iss", "/aud"} {
		if t.Claims[common] != "" {
			return reason.Invalid.Errorf("the claim %q is the same for every subject; name another", common)
		}
	}
	return cmp.Or(limits.Count("subjects", len(t.Subjects), limits.TrustItems),
		limits.Count("claims", len(t.Claims), limits.TrustItems))
}

func (d *draft) checkTrustedRoles(roles []string) error {
	const choices = "issuer, issuer:KEY, revoker, revoker:self, revoker:KEY, auditor or operator"
	if len(roles) == 0 {
		return reason.Invalid.Errorf("the trust has no role; give it %s", choices)
	}
	for _, text := range roles {
		switch role := access.Role(text); role {
		case access.Operator, access.Issuer, access.Revoker, access.OwnRevoker, access.Auditor:
		default:
			key, ok := role.IssuerFor()
			if !ok {
				key, ok = role.RevokerFor()
			}
			if !ok {
				return reason.Invalid.Errorf("a trust cannot give the role %.60q; use %s", text, choices)
			}
			if FindKey(d.ControlState, key) == nil {
				return noSuchKey(key)
			}
		}
	}
	return limits.Count("roles", len(roles), limits.TrustItems)
}

func (d *draft) trustAt(name string) int {
	return slices.IndexFunc(d.Trusts, func(t *apiv1.Trust) bool { return t.Name == name })
}

// setTrust keeps a trust's place, since the order decides what an identity is called.
func (d *draft) setTrust(t *apiv1.Trust) (*apiv1.AuditEvent, error) {
	at := d.trustAt(t.GetName())
	if err := cmp.Or(checkTrust(t), d.checkTrustedRoles(t.GetRoles())); err != nil {
		return nil, err
	}
	switch {
	case at < 0:
		d.Trusts = append(d.Trusts, t)
	case proto.Equal(d.Trusts[at], t):
		return nil, nil
	case d.Trusts[at].Issuer != t.Issuer || cmp.Or(d.Trusts[at].NameClaim, "sub") != cmp.Or(t.NameClaim, "sub"):
		return nil, reason.Invalid.Errorf("the trust %q has another issuer or name claim, and changing those would "+
			"give its identities' roots to others; choose another name, or remove the trust first", t.Name)
	default:
		d.Trusts[at] = t
	}
	detail := fmt.Sprintf("issuer: %s, audience: %s, for: %s, roles: %s",
		t.Issuer, t.Audience, Trusted(t), strings.Join(t.Roles, ", "))
	if t.KeysUrl != "" {
		detail += ", keys: " + secreturl.Hide(t.KeysUrl)
	}
	return &apiv1.AuditEvent{Action: "set-trust", Target: t.Name, Detail: detail},
		limits.Count("trusts", len(d.Trusts), limits.Trusts)
}

// Trusted says whose tokens a trust accepts.
func Trusted(t *apiv1.Trust) string {
	text := cmp.Or(strings.Join(t.Subjects, " or "), "any subject")
	if len(t.Claims) > 0 {
		text += " with " + selector.Spell(t.Claims)
	}
	return text
}

func (d *draft) removeTrust(name string) (*apiv1.AuditEvent, error) {
	at := d.trustAt(name)
	if at < 0 {
		return nil, nil //nolint:nilnil // The change has been made.
	}
	d.Trusts = slices.Delete(d.Trusts, at, at+1)
	return &apiv1.AuditEvent{Action: "remove-trust", Target: name}, nil
}
