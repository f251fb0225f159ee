package field

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestBlocksAndTimesToLiveOutlastARestore(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	s := archivestory.Begin(t, location)
	s.Restart()
	user := func(name string) map[string]string { return map[string]string{"user": name} }
	create := func(name string) error {
		_, err := s.TryRoot(&apiv1.CreateRootRequest{
			Root: name, Services: []string{"payments"}, Labels: user(name), TtlMs: 3_600_000,
		}, 0)
		return err
	}
	for _, name := range []string{"ada", "bo"} {
		must.Get(s.Client.Revoke(s.Ctx, &apiv1.RevokeRequest{Labels: user(name), Block: true}))
	}
	must.Get(s.Client.Unblock(s.Ctx, &apiv1.UnblockRequest{Labels: user("bo")}))
	s.Must(create("mortal"))
	s.Acknowledge("small")
	s.Until("the archive has the shard's last change", func() bool { return s.Check().Certificates == 1 })
	s.KillAll()

	s.Fleet = fleet.Start(t, local.Spec{Dir: t.TempDir(), RestoreFrom: location})
	s.Want(create("ada"), reason.Forbidden)
	s.Must(create("bo"))
	must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "mortal", AfterEpoch: 1}))
	if root := must.Get(s.Client.GetRoot(s.Ctx, &apiv1.RootEpoch{Root: "mortal"})); root.ExpiresAt == "" {
		t.Errorf("the next epoch never expires: %v", root)
	}
}
