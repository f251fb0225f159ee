package sinkapi

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

func TestStatedTraitsAreStoredUnlessTheyAreMalformed(t *testing.T) {
	const place = "@0123456789abcdef"
	type kind int
	const (
		inTheText kind = iota
		onlyStated
		malformed
	)
	check := func(request any, is kind, take func(*sink.Op) error) {
		t.Helper()
		var op sink.Op
		err, refused := take(&op), is == malformed
		stored := op.Traits != traits.Traits{}
		if refused != (err != nil) || refused && reason.Of(err) != reason.Invalid || stored == refused {
			t.Errorf("%v gives %+v and %v", request, op.Traits, err)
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
		check(r, is, func(op *sink.Op) error { return takeTraits(r, op) })
	}
	for r, is := range map[*apiv1.SettleRequest]kind{
		{Outlasts: "job", ExternalRef: externalref.UnfollowedJob}:     inTheText,
		{Outlasts: "next_run", ExternalRef: externalref.WorkerFailed}: inTheText,
		{Outlasts: "job", ExternalRef: "export 7"}:                    onlyStated,
		{Outlasts: "jobs"}: malformed,
	} {
		check(r, is, func(op *sink.Op) error { return takeOutlasts(r, op) })
	}
}
