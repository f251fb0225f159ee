package access

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// Claims is a token's payload, decoded with its numbers as json.Number.
type Claims map[string]any

var pointerEscapes = strings.NewReplacer("~1", "/", "~0", "~")

// find returns a claim by its name or JSON pointer. An address that its issuer calls unverified counts as missing.
func (c Claims) find(name string) any {
	path, isPointer := strings.CutPrefix(name, "/")
	if verified, says := c["email_verified"]; path == "email" && says && textOf(verified) != "true" {
		return nil
	}
	if !isPointer {
		return c[name]
	}
	var value any = map[string]any(c)
	for step := range strings.SplitSeq(path, "/") {
		object, _ := value.(map[string]any)
		value = object[pointerEscapes.Replace(step)]
	}
	return value
}

// textOf returns "" for a list, an object or null.
func textOf(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case bool:
		return strconv.FormatBool(value)
	case fmt.Stringer:
		return value.String()
	}
	return ""
}

func (c Claims) matches(name, pattern string) bool {
	values, isList := c.find(name).([]any)
	if !isList {
		values = []any{c.find(name)}
	}
	return slices.ContainsFunc(values, func(value any) bool {
		if start, ok := strings.CutSuffix(pattern, "*"); ok {
			return strings.HasPrefix(textOf(value), start)
		}
		if end, ok := strings.CutPrefix(pattern, "*"); ok {
			return strings.HasSuffix(textOf(value), end)
		}
		return textOf(value) == pattern
	})
}

// Admit gives the identity what a trust grants to these verified claims. If the trust grants nothing, Admit changes
// nothing and says why. The first trust that admits an identity names it, and the first value of a label stays.
func (who *Identity) Admit(trust *apiv1.Trust, c Claims) error {
	isSubject := func(pattern string) bool { return c.matches("sub", pattern) }
	if len(trust.Subjects) > 0 && !slices.ContainsFunc(trust.Subjects, isSubject) {
		return fmt.Errorf("the subject %.200q does not match", textOf(c["sub"]))
	}
	for _, claim := range slices.Sorted(maps.Keys(trust.Claims)) {
		if !c.matches(claim, trust.Claims[claim]) {
			return fmt.Errorf("the claim %q is missing or unverified, or does not match", claim)
		}
	}
	nameClaim := cmp.Or(trust.NameClaim, "sub")
	for _, claim := range append(slices.Sorted(maps.Values(trust.Labels)), nameClaim) {
		text := textOf(c.find(claim))
		isHidden := func(r rune) bool { return !unicode.IsPrint(r) }
		if text == "" || len(text) > limits.ClaimSize || strings.ContainsFunc(text, isHidden) {
			return fmt.Errorf("the claim %q is missing or unverified, or is not printable text of at most %d bytes",
				claim, limits.ClaimSize)
		}
	}
	if who.Name == "" {
		who.Name, who.Labels = trust.Name+nameSeparator+textOf(c.find(nameClaim)), map[string]string{}
	}
	for label, claim := range trust.Labels {
		who.Labels[label] = cmp.Or(who.Labels[label], textOf(c.find(claim)))
	}
	for _, role := range trust.Roles {
		if Role(role) == OwnRevoker {
			role = revokerPrefix + who.Name
		}
		if Role(role) == Operator {
			who.OperatorBy = trust
		}
		if !slices.Contains(who.Roles, role) {
			who.Roles = append(who.Roles, role)
		}
	}
	return nil
}
