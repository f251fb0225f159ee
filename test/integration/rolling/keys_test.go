//go:build integration

package rolling

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestARootKeepsItsUpstreamKeysAcrossTheUpgrade(t *testing.T) {
	fromEachRelease(t, keepsUpstreamKeys)
	// This release is the last whose roots had one upstream key for all services.
	t.Run("version 2", func(t *testing.T) {
		keepsUpstreamKeys(t, secondRelease, topology.SecondVersion)
	})
}

func keepsUpstreamKeys(t *testing.T, release string, version topology.Version) {
	var lastKey atomic.Value
	api := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		lastKey.Store(r.Header.Get("Idempotency-Key"))
	}))
	defer api.Close()
	// The cluster file has one proxy's URL for a node, and from version 4 services share their nodes by default.
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, release), Shards: 2, Isolate: version >= topology.FourthVersion,
		Services: []local.Service{local.Protected("eu", api.URL+"/eu"), local.Protected("us", api.URL+"/us")},
	})
	spawn := func(parent string) (child *apiv1.SpawnedCarrier) {
		spec := &apiv1.CarrierSpec{Name: rand.Text(), Kind: "task", Services: []string{"eu", "us"}}
		f.Until("a child is spawned", func() bool {
			request := &apiv1.SpawnRequest{Token: parent, Carriers: []*apiv1.CarrierSpec{spec}}
			spawned, err := f.Client.Spawn(f.Ctx, request)
			if err == nil {
				child = spawned.Carriers[0]
			}
			return err == nil
		})
		return child
	}
	// pay has a new child of the parent send the same request as every other, and returns the API's key.
	pay := func(parent, service string) any {
		lastKey.Store("")
		nodes, child := f.Cluster.File.Nodes, spawn(parent)
		at := slices.IndexFunc(nodes, func(n client.ClusterNode) bool { return n.Service == service })
		f.Until("the payment is made", func() bool {
			request := must.Get(http.NewRequestWithContext(f.Ctx, http.MethodPost, nodes[at].ProxyURL+"/pay",
				strings.NewReader("100")))
			request.Header = http.Header{
				"Rootfence-Token": {child.Token}, "Idempotency-Key": {"k"}, "If-Match": {`"1"`},
			}
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		return lastKey.Load()
	}
	old, twins := f.Root("old", 2, "eu", "us"), f.Root("twins", 2, "us")
	first := pay(old[0].Token, "eu")
	same := func(who, parent string, want any) {
		t.Helper()
		if got := pay(parent, "eu"); got != want || got == "" {
			t.Errorf("%s pays with the key %q, and the first payment had %q", who, got, want)
		}
	}
	upgradeAll(f, version, func(node string) { same("after the upgrade of "+node+", a sibling", old[0].Token, first) })
	const youngRoot = "young"
	young := f.Root(youngRoot, 1, "eu", "us")[0]
	same("at the new version, a sibling", old[0].Token, first)
	for i, want := range []reason.Reason{"", reason.InProgress} {
		f.Until("twins of the old root are admitted one at a time", func() bool {
			_, err := f.Client.Sink("us", client.Options{Timeout: time.Second}).Admit(f.Ctx, &apiv1.AdmitRequest{
				Token: twins[i].Token, Key: "k", PayloadDigest: make([]byte, sha256.Size), Holder: ident.ExclusiveMark,
			})
			if i > 0 && err == nil {
				t.Fatal("both twins have a permit")
			}
			return reason.Of(err) == want
		})
	}
	youngKey := pay(young.Token, "eu")
	if youngKey == pay(young.Token, "us") {
		t.Error("two services of a new root have one key")
	}

	// A rebound carrier's later children are born under its new root, and have that root's keys.
	f.Must(f.Rebind(old[1], youngRoot))
	f.Acknowledge("old")
	same("a child under the new root", old[1].Token, youngKey)
	again := must.Get(f.Client.Reauthorize(f.Ctx, &apiv1.ReauthorizeRequest{Root: "old", AfterEpoch: 1}))
	same("a new epoch", again.Token, first)
}
