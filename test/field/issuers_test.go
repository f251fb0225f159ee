package field

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// withKey returns a client that has a new key with the role.
func (s *site) withKey(name, role string) *client.Client {
	s.Helper()
	request := &apiv1.CreateKeyRequest{Name: name, Roles: []string{role}}
	created, err := s.Client.Cluster(client.Options{}).CreateKey(s.Ctx, request)
	s.Must(err)
	file := *s.Cluster.File
	file.OperatorKey = created.Secret
	return localtest.Connect(s.T, &file)
}

func TestARootIsItsIssuersAndThatKeysSuccessors(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	first, rival := s.withKey("first", "issuer"), s.withKey("rival", "issuer")
	successor := s.withKey("successor", "issuer:first")
	create := func(by *client.Client, root string) error {
		_, err := by.CreateRoot(s.Ctx, &apiv1.CreateRootRequest{Root: root, Services: fleet.Services})
		return err
	}
	s.Must(create(first, "a"))
	s.Must(create(first, "b"))
	s.Must(create(rival, "theirs"))
	worker := s.Root("a", 1, fleet.Services...)[0]
	rebind := func(by *client.Client, to string) error {
		_, err := by.Rebind(s.Ctx, &apiv1.RebindRequest{Carriers: []string{worker.Id}, ToRoot: to, ToEpoch: 1})
		return err
	}

	s.Want(create(rival, "a"), reason.Forbidden)
	s.Want(rebind(rival, "theirs"), reason.Forbidden)
	s.Want(rebind(first, "theirs"), reason.Forbidden)
	s.Must(rebind(successor, "b"))
	s.Acknowledge("a")
	next := &apiv1.ReauthorizeRequest{Root: "a", AfterEpoch: 1}
	_, err := rival.Reauthorize(s.Ctx, next)
	s.Want(err, reason.Forbidden)
	_, err = successor.Reauthorize(s.Ctx, next)
	s.Must(err)

	revoked, err := s.Client.RevokeAndWait(s.Ctx, &apiv1.RevokeRequest{Issuer: "successor", RequestId: "leak"})
	s.Must(err)
	s.check(len(revoked.Revocations) == 2, "the successor's roots are %v", revoked.Revocations)
	s.RefusedEverywhere("tickets", fleet.Effect(worker, "late"))
}
