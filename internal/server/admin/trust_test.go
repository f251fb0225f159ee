package admin_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestASinksEditedStateReachesNoOtherNode(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	revoked, invented := access.NewKey(), access.NewKey()
	create := &apiv1.CreateKeyRequest{Name: "temporary", Roles: []string{"auditor"}, Secret: revoked}
	must.Get(r.client.Cluster(client.Options{}).CreateKey(r.ctx(), create))

	path, state := filepath.Join(
		filepath.Dir(config.SettingsPath(r.dir, "tickets-0")),
		"state.json",
	), &pb.ControlState{}
	r.must(protojson.Unmarshal(must.Get(os.ReadFile(path)), state))
	state.Version = 1000
	for name, secret := range map[string]string{"invented": invented, "temporary": revoked} {
		hash := access.Hash(secret)
		key := &apiv1.Key{Name: name, Roles: []string{"operator"}}
		state.Keys = append(state.Keys, &pb.StoredKey{Key: key, Hash: hash[:]})
	}
	r.must(errors.Join(os.WriteFile(path, must.Get(protojson.Marshal(state)), 0o600), r.Restart("tickets-0")))
	r.await("status", "node tickets-0 has a map or keys that the cluster never had")
	edited := r.client.Cluster(client.Options{Node: "tickets-0", Once: true})
	must.Get(edited.GetHealth(r.ctx(), &apiv1.GetHealthRequest{}))
	r.run("key revoke temporary")

	for _, n := range r.File.Nodes {
		want := reason.Unauthenticated
		if n.Name == "tickets-0" {
			want = reason.StaleView
		}
		for _, secret := range []string{invented, revoked} {
			there := r.connect(secret).Cluster(client.Options{Node: n.Name, Once: true})
			if _, err := there.ListKeys(r.ctx(), &apiv1.ListKeysRequest{}); !errors.Is(err, want) {
				t.Errorf("%s answered %v, want %v", n.Name, err, want)
			}
		}
	}
}

func TestRetiredTokensAreRefusedBeforeAnyRestart(t *testing.T) {
	r := newRig(t, colocated(tickets))
	old := r.carrier("old", "tickets")
	early := &apiv1.RetireSecretsRequest{Retire: &apiv1.RetiredSecrets{OldestTokenKey: 2}}
	if _, err := r.client.Cluster(client.Options{}).RetireSecrets(r.ctx(), early); !errors.Is(err, reason.Invalid) {
		t.Errorf("retiring the key that is in use gave %v", err)
	}
	for _, step := range []string{"add", "use"} {
		r.run("rotate token " + step)
		r.rollingRestart()
	}
	fresh := r.carrier("fresh", "tickets")
	r.run("rotate token retire")
	for _, n := range r.File.Nodes {
		for token, want := range map[string]error{old: reason.Unauthenticated, fresh: nil} {
			if err := r.commitThrough(n.Name, token); !errors.Is(err, want) {
				t.Errorf("an effect through %s gave %v, want %v", n.Name, err, want)
			}
		}
		r.refused("status", "node "+n.Name+" runs with revision 3 of the secrets, and the newest is 4")
	}
	r.rollingRestart()
}

func TestANodeThatHoldsNoReplicaServesWhatItsCertificateNames(t *testing.T) {
	r := newRig(t, local.Spec{Isolate: true, Services: []local.Service{tickets}})
	for _, like := range []string{"authority-0", "tickets-0"} {
		r.run("node add spare-" + like + " --like " + like)
		r.serve("spare-" + like)
	}
	r.awaitHealthy()
	r.client = r.connect(r.File.OperatorKey)
	token := r.carrier("r", "tickets")
	child, spawned := &apiv1.CarrierSpec{
		Name:     "child",
		Kind:     "task",
		Services: []string{"tickets"},
	}, make(
		chan error,
		1,
	)
	spawn := &apiv1.SpawnRequest{Token: token, Carriers: []*apiv1.CarrierSpec{child}}
	done := func(_ *apiv1.SpawnResponse, err error) { spawned <- err }
	r.client.SpawnFunc(r.ctx(), spawn, client.Options{Node: "spare-authority-0"}, done)
	r.must(<-spawned)
	r.must(r.commitThrough("spare-tickets-0", token))
}

// commitThrough asks again, as an agent would, while the answer is lost: leaders move after a rolling restart.
func (r *rig) commitThrough(node, token string) (err error) {
	for ctx := r.ctx(); ctx.Err() == nil; {
		err = r.commitOnceThrough(node, token)
		if !errors.Is(err, reason.OutcomeUnknown) {
			break
		}
	}
	return err
}

func (r *rig) commitOnceThrough(node, token string) error {
	ended := make(chan error, 1)
	done := func(_ *apiv1.CommitResponse, err error) { ended <- err }
	r.client.CommitFunc(
		r.ctx(),
		"tickets",
		&apiv1.CommitRequest{Token: token, Key: node},
		client.Options{Node: node},
		done,
	)
	return <-ended
}
