package client

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

func (n *fakeNode) SetService(context.Context, *apiv1.SetServiceRequest) (*apiv1.SetServiceResponse, error) {
	n.calls.Add(1)
	return &apiv1.SetServiceResponse{}, nil
}

func TestASettingIsNotSentBeforeTheClusterKnowsIt(t *testing.T) {
	lists := []*apiv1.ProxySettings{{}}
	for name, test := range map[string]struct {
		since    uint32
		settings *apiv1.ProxySettings
	}{
		"--job-allow":        {7, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Allow: []string{"GET /jobs/*"}}}},
		"--job-never":        {5, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Never: []string{"POST /orders"}}}},
		"former_headers":     {5, &apiv1.ProxySettings{FormerHeaders: lists}},
		"configured_headers": {5, &apiv1.ProxySettings{ConfiguredHeaders: lists}},
		"--allow":            {4, &apiv1.ProxySettings{Allow: []string{"POST /orders"}}},
		"former":             {4, &apiv1.ProxySettings{Former: lists}},
	} {
		t.Run(name, func(t *testing.T) {
			f, c := newFakeCluster(t, nil)
			setAt := func(version uint32, settings *apiv1.ProxySettings) error {
				m := proto.CloneOf(f.current.Load())
				m.Version, m.ClusterVersion = m.Version+1, version
				f.current.Store(m)
				_, err := c.Cluster(Options{}).SetService(t.Context(), &apiv1.SetServiceRequest{Settings: settings})
				return err
			}
			err, want := setAt(test.since-1, test.settings), fmt.Sprint(name, " needs cluster version ", test.since)
			if reason.Of(err) != reason.Invalid || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
			for _, n := range f.nodes {
				if n.calls.Load() > 0 {
					t.Errorf("it was sent to %s", n.name())
				}
			}
			if err := setAt(test.since-1, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: "Location"}}); err != nil {
				t.Errorf("an older setting got %v", err)
			}
			if err := setAt(test.since, test.settings); err != nil {
				t.Errorf("just after the version rose, it got %v", err)
			}
		})
	}
}

// The fake nodes lack these calls, as those of earlier releases do.
func TestTheCallsOfIdentitiesNameTheVersionThatTheyNeed(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	m := proto.CloneOf(f.current.Load())
	m.Version, m.ClusterVersion = m.Version+1, 5
	f.current.Store(m)
	refused := func(_ any, err error) {
		t.Helper()
		if reason.Of(err) != reason.Invalid || !strings.Contains(err.Error(), "needs cluster version 6") {
			t.Errorf("got %v", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := c.Cluster(Options{})
	refused(cluster.SetTrust(ctx, &apiv1.SetTrustRequest{}))
	refused(cluster.RemoveTrust(ctx, &apiv1.RemoveTrustRequest{}))
	refused(cluster.ListTrusts(ctx, &apiv1.ListTrustsRequest{}))
	refused(cluster.ListSignIns(ctx, &apiv1.ListSignInsRequest{}))
	refused(cluster.GetCaller(ctx, &apiv1.GetCallerRequest{}))
}
