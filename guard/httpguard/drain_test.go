package httpguard_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestANewAddressStrandsNoCall(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.before = holds.hold
	r := newRigOn(t, local.Spec{Partitions: 1}, upstream, false)
	root, cluster := r.root(t), localtest.Connect(t, r.File).Cluster(client.Options{Timeout: time.Minute})
	move := func() error {
		moved := &apiv1.Node{Name: r.nodes[0], PeerAddress: r.upstream.Listener.Addr().String(), Url: r.proxies[0]}
		_, err := cluster.SetAddress(t.Context(), &apiv1.SetAddressRequest{Node: moved})
		return err
	}
	release, answer := holds.begin(t.Context(), root, r.proxies[0])
	must.Do(t, r.Pause(r.nodes[0]))
	localtest.Eventually(t, func() error {
		err := move()
		if err == nil {
			t.Fatal("a paused node was given another address during a call")
		} else if !strings.Contains(err.Error(), "may have a call under way") {
			return err
		}
		return nil
	})
	must.Do(t, errors.Join(r.Resume(r.nodes[0]), r.WaitReady(t.Context())))
	release()
	<-answer
	order(root, "between").send(t, r.proxies[0], "")

	localtest.Eventually(t, move)
	if a := order(root, "late").sendOnce(t.Context(), r.proxies[0]); a.reason() != reason.StaleView {
		t.Errorf("a call that followed the change got %v", a)
	}
	root.Revoke()
	root.CheckCertified(2)
}
