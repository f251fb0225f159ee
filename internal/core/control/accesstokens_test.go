package control

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestATokenIsRecordedUntilItExpiresOrIsEnded(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.SixthVersion)}
	keep := func(answer *apiv1.NoteSecretsResponse, changed *pb.UpstreamSecrets, err error) *apiv1.NoteSecretsResponse {
		if must.Do(t, err); changed != nil {
			d.setUpstreamSecrets(changed)
		}
		return answer
	}
	missing := func(atMs int64, tokens *apiv1.AccessTokens) uint32 {
		note := &pb.NoteSecrets{Service: "crm", Request: &apiv1.NoteSecretsRequest{AccessTokens: tokens}}
		return keep(noteAccessTokens(d.ControlState, note, time.UnixMilli(atMs))).Missing
	}
	missing(0, &apiv1.AccessTokens{Next: fingerprintsOf("a")[0], LifeMs: 10})
	missing(0, &apiv1.AccessTokens{Next: fingerprintsOf("b")[0], LifeMs: 20})
	rotation := &pb.NoteSecrets{Service: "crm", Request: &apiv1.NoteSecretsRequest{InUse: fingerprintsOf("z")}}
	rotation.Request.Salt = keep(NoteSecrets(d.ControlState, rotation)).Salt
	keep(NoteSecrets(d.ControlState, rotation))
	for _, c := range []struct {
		atMs  int64
		known string
		want  uint32
	}{{9, "", 2}, {9, "b", 1}, {9, "ab", 0}, {10, "b", 0}, {19, "", 1}} {
		if got := missing(c.atMs, &apiv1.AccessTokens{Known: fingerprintsOf(c.known)}); got != c.want {
			t.Errorf("%+v lacks %d", c, got)
		}
	}
	must.Get(d.endSecrets("crm"))
	if got := missing(9, &apiv1.AccessTokens{}); got != 0 {
		t.Errorf("%d are missing after their end", got)
	}
}
