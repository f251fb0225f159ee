package sinkapi

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func mapAt(version topology.Version, leased bool) leasedMap {
	plan := must.Get(config.Generate(config.Description{
		DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}},
		Services: []config.ServiceDescription{{Name: "api", External: true, Partitions: 1}},
	}))
	plan.Map.ClusterVersion = uint32(version)
	return func() (*topology.Map, bool) { return must.Get(topology.New(plan.Map)), leased }
}

func TestOnlyAConfirmedMapSaysThatTheClusterIsTooOldForTraits(t *testing.T) {
	lagging, _ := mapAt(topology.FifthVersion, false)()
	id := permitid.ID{Cluster: lagging.Proto.ClusterId, Service: "api", Attempt: 1}
	id.Carrier = must.Get(ident.ParseCarrier("run/1/1"))
	call := &apiv1.SinkCall{Settle: &apiv1.SettleRequest{Permit: id.String(), Outcome: "open", Outlasts: "job"}}
	for want, newest := range map[reason.Reason]leasedMap{
		reason.Invalid:   mapAt(topology.FifthVersion, true),
		reason.StaleView: mapAt(topology.FifthVersion, false),
		"":               mapAt(topology.SixthVersion, true),
	} {
		h := &hosted{name: "api", server: &Server{cluster: id.Cluster, config: Config{Leased: newest}}}
		if _, err := h.prepare(new(parser), lagging, call, &sink.Op{}); reason.Of(err) != want {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTraitsAreStoredFromVersionSixAndNeverLostBefore(t *testing.T) {
	const place = "@0123456789abcdef"
	type kind int
	const (
		inTheText kind = iota
		onlyStated
		malformed
	)
	check := func(request any, is kind, take func(topology.Version, *sink.Op) error) {
		t.Helper()
		for version, refused := range map[topology.Version]bool{
			topology.FifthVersion: is != inTheText, topology.SixthVersion: is == malformed,
		} {
			var op sink.Op
			err := take(version, &op)
			stored := op.Traits != traits.Traits{}
			if refused != (err != nil) || refused && reason.Of(err) != reason.Invalid ||
				stored != (!refused && version == topology.SixthVersion) {
				t.Errorf("at version %d, %v gives %+v and %v", version, request, op.Traits, err)
			}
		}
	}
	for r, is := range map[*apiv1.AdmitRequest]kind{
		{Adapter: "proxy"}: inTheText,
		{Adapter: "proxy", Upstream: place, Outlasts: "job", VoidScope: place + " private:&at=job"}: inTheText,
		{Adapter: "own", Outlasts: "job"}:       onlyStated,
		{Adapter: "own", Upstream: place}:       onlyStated,
		{Adapter: "gateway", VoidScope: "mine"}: onlyStated,
		{Adapter: "other"}:                      malformed,
		{Outlasts: "job"}:                       malformed,
		{UpstreamMoved: true}:                   malformed,
		{Adapter: "own", Upstream: "https://a"}: malformed,
		{Adapter: "own", Outlasts: "jobs"}:      malformed,
		{Adapter: "own", Outlasts: "next_run"}:  malformed,
	} {
		check(r, is, func(v topology.Version, op *sink.Op) error { return takeTraits(mapAt(v, true), r, op) })
	}
	for r, is := range map[*apiv1.SettleRequest]kind{
		{Outlasts: "job", ExternalRef: externalref.UnfollowedJob}:     inTheText,
		{Outlasts: "next_run", ExternalRef: externalref.WorkerFailed}: inTheText,
		{Outlasts: "job", ExternalRef: "export 7"}:                    onlyStated,
		{Outlasts: "jobs"}: malformed,
	} {
		check(r, is, func(v topology.Version, op *sink.Op) error { return takeOutlasts(mapAt(v, true), r, op) })
	}
}
