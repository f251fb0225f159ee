package access

import (
	"errors"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func stored(secret string, key *apiv1.Key) *pb.StoredKey {
	hash := Hash(secret)
	return &pb.StoredKey{Key: key, Hash: hash[:]}
}

func TestAuthorize(t *testing.T) {
	operator, mail, revoked := NewKey(), NewKey(), NewKey()
	keys := Index([]*pb.StoredKey{
		stored(operator, &apiv1.Key{Name: "op", Roles: []string{"operator"}}),
		stored(mail, &apiv1.Key{Name: "mail", Roles: []string{"auditor", "service:mail"}}),
		stored(revoked, &apiv1.Key{Name: "old", Roles: []string{"operator"}, RevokedBy: "op"}),
	})
	for _, c := range []struct {
		secret string
		anyOf  []Role
		actor  string
		want   error
	}{
		{operator, []Role{Service("jobs")}, "op", nil},
		{mail, []Role{Service("mail")}, "mail", nil},
		{mail, []Role{Revoker, Auditor}, "mail", nil},
		{mail, []Role{Service("jobs")}, "", reason.Forbidden},
		{mail, []Role{Operator}, "", reason.Forbidden},
		{mail, nil, "", reason.Forbidden},
		{revoked, []Role{Auditor}, "", reason.Unauthenticated},
		{operator[:len(operator)-1], []Role{Auditor}, "", reason.Unauthenticated},
		{operator + "0", []Role{Auditor}, "", reason.Unauthenticated},
		{"", []Role{Auditor}, "", reason.Unauthenticated},
	} {
		actor, err := keys.Authorize(c.secret, c.anyOf...)
		if actor != c.actor || !errors.Is(err, c.want) {
			t.Errorf("%q for %v: got %q and %v, want %q and %v", c.secret, c.anyOf, actor, err, c.actor, c.want)
		}
		if err != nil && strings.Contains(err.Error(), Prefix) {
			t.Errorf("the error repeats the secret: %v", err)
		}
	}
}

func TestCheckSecret(t *testing.T) {
	if err := CheckSecret(NewKey()); err != nil {
		t.Error(err)
	}
	for _, weak := range []string{"", "password", Prefix + "00", NewKey()[1:] + "0", Prefix + strings.Repeat("z", 64)} {
		if err := CheckSecret(weak); !errors.Is(err, reason.Invalid) {
			t.Errorf("%q: got %v", weak, err)
		}
	}
}
