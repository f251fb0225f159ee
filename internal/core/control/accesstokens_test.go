package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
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

// recordToken records one with a life of 10 ms.
func (d *draft) recordToken(service string, number int, trace *apiv1.TokenTrace, atMs int64) error {
	tokens := &apiv1.AccessTokens{Next: fmt.Appendf(nil, "%016d", number), LifeMs: 10, Trace: trace}
	note := &pb.NoteSecrets{Service: service, Request: &apiv1.NoteSecretsRequest{AccessTokens: tokens}}
	_, changed, err := noteAccessTokens(d.ControlState, note, time.UnixMilli(atMs))
	if err == nil {
		d.setUpstreamSecrets(changed)
	}
	return err
}

func TestAFullRecordRefusesANewTokenAndDropsNone(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.SeventhVersion)}
	for n := range limits.AccessTokens {
		must.Do(t, d.recordToken("crm", n, nil, 0))
	}
	err := d.recordToken("crm", -1, nil, 9)
	if kept := len(findUpstreamSecrets(d.ControlState, "crm").AccessTokens); err == nil || kept != limits.AccessTokens {
		t.Errorf("one more got %v, and %d are kept", err, kept)
	}
	must.Do(t, d.recordToken("crm", -1, nil, 10))
}

func TestServicesHearOfEachOthersValidTokens(t *testing.T) {
	d, trace := &draft{ControlState: withProxy(t, topology.SeventhVersion)}, &apiv1.TokenTrace{Length: 40}
	must.Do(t, d.recordToken("crm", 1, trace, 0))
	must.Do(t, d.recordToken("crm", 2, nil, 0))
	must.Do(t, d.recordToken("removed", 3, trace, 0))
	for _, c := range []struct {
		service         string
		atMs            int64
		tokens          string
		alone, complete bool
	}{
		{"crm", 9, "3", true, true},
		{"billing", 9, "13", false, false},
		{"billing", 10, "", false, true},
	} {
		got := describeSiblings(d.ControlState, c.service, time.UnixMilli(c.atMs))
		numbers := ""
		for _, token := range got.SiblingTokens {
			numbers += strings.TrimLeft(string(token.Fingerprint), "0")
		}
		if numbers != c.tokens || got.AloneWithTokens != c.alone || got.SiblingsAreTraced != c.complete {
			t.Errorf("%+v got %v", c, got)
		}
	}
}

func TestEndSecretsKeepsTheTracesOfValidTokensAndFreesTheirRoom(t *testing.T) {
	d, trace := &draft{ControlState: withProxy(t, topology.SeventhVersion)}, &apiv1.TokenTrace{Length: 40}
	for round := 1; round <= 3; round++ {
		for n := range limits.AccessTokens {
			must.Do(t, d.recordToken("crm", round*limits.AccessTokens+n, trace, 0))
		}
		must.Get(d.endSecrets("crm"))
		known := &apiv1.AccessTokens{Known: [][]byte{fmt.Appendf(nil, "%016d", round*limits.AccessTokens)}}
		note := &pb.NoteSecrets{Service: "crm", Request: &apiv1.NoteSecretsRequest{AccessTokens: known}}
		own, _, err := noteAccessTokens(d.ControlState, note, time.UnixMilli(9))
		traces := len(describeSiblings(d.ControlState, "billing", time.UnixMilli(9)).SiblingTokens)
		if err != nil || own.Missing > 0 || len(own.ReleasedTokens) != 1 ||
			traces != min(round, 2)*limits.AccessTokens {
			t.Errorf("in round %d, the service got %v and %v, and another has %d traces", round, own, err, traces)
		}
		note.Service, known.Known = "billing", nil
		other, _, err := noteAccessTokens(d.ControlState, note, time.UnixMilli(9))
		if err != nil || other.Missing > 0 || len(other.SiblingTokens) != min(round, 2)*limits.AccessTokens {
			t.Errorf("in round %d, the other service lacks %d, has %d traces, and got %v",
				round, other.GetMissing(), len(other.GetSiblingTokens()), err)
		}
	}
}

func TestAFullRecordRefusesANewSecretAndDropsNone(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.SeventhVersion)}
	note := &pb.NoteSecrets{Service: "crm", Request: &apiv1.NoteSecretsRequest{}}
	ask := func() *apiv1.NoteSecretsResponse {
		answer, changed, err := NoteSecrets(d.ControlState, note)
		if must.Do(t, err); changed != nil {
			d.setUpstreamSecrets(changed)
		}
		return answer
	}
	r := note.Request
	r.Salt = ask().Salt
	for n := 1; n <= limits.UpstreamSecrets+1; n++ {
		r.Former, r.InUse = append(r.Former, r.InUse...), [][]byte{fmt.Appendf(nil, "%016d", n)}
		got := ask()
		if len(got.Recorded) != min(n, limits.UpstreamSecrets) || got.Full != (n > limits.UpstreamSecrets) {
			t.Fatalf("with secret %d, %d are recorded, and full is %v", n, len(got.Recorded), got.Full)
		}
	}
	// This part shows an open bug. See journal/bugs/secrets/unrecorded-secret-shows.md.
	if r.Temporary = true; hasFingerprint(ask().Recorded, r.Former[0]) {
		t.Error("a temporary key no longer pushes the oldest secret out; close the known issue")
	}
}

func TestAHeaderInDoubtIsMissingOnlyForACallerThatOffersSuchHeaders(t *testing.T) {
	d, offered := &draft{ControlState: withProxy(t, topology.SeventhVersion)}, fingerprintsOf("ab")
	ask := func(r *apiv1.NoteSecretsRequest) *apiv1.NoteSecretsResponse {
		answer, changed, err := NoteSecrets(d.ControlState, &pb.NoteSecrets{Service: "crm", Request: r})
		if must.Do(t, err); changed != nil {
			d.setUpstreamSecrets(changed)
		}
		return answer
	}
	salt := ask(&apiv1.NoteSecretsRequest{}).Salt
	ask(&apiv1.NoteSecretsRequest{Salt: salt, InUse: offered[:1], Doubtful: offered[:1], OffersDoubtful: true})
	ask(&apiv1.NoteSecretsRequest{Salt: salt, InUse: offered[1:]})
	for offers, want := range map[bool]uint32{false: 1, true: 2} {
		if got := ask(&apiv1.NoteSecretsRequest{Salt: salt, OffersDoubtful: offers}).Missing; got != want {
			t.Errorf("with offers_doubtful %v, %d are missing", offers, got)
		}
	}
}
