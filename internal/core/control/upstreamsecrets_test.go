package control

import (
	"bytes"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// fingerprintsOf makes one of each letter.
func fingerprintsOf(letters string) (all [][]byte) {
	for _, letter := range []byte(letters) {
		all = append(all, bytes.Repeat([]byte{letter}, fingerprintSize))
	}
	return all
}

func lettersOf(fingerprints [][]byte) (letters string) {
	for _, f := range fingerprints {
		letters += string(f[:1])
	}
	return letters
}

var endSecrets = &pb.ChangeControl_EndSecrets{EndSecrets: &apiv1.EndSecretsRequest{Service: "crm"}}

func TestTheRecordOfAnUpstreamsSecrets(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.SixthVersion)}
	note := func(r *apiv1.NoteSecretsRequest) *apiv1.NoteSecretsResponse {
		answer, changed, err := NoteSecrets(d.ControlState, &pb.NoteSecrets{Service: "crm", Request: r})
		if must.Do(t, err); changed != nil {
			d.setUpstreamSecrets(changed)
		}
		return answer
	}
	salt := note(&apiv1.NoteSecretsRequest{InUse: fingerprintsOf("z")}).Salt
	const many = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for i, step := range []struct {
		ends                  bool
		inUse, former, public string
		missing               uint32
		told, record          string
	}{
		{inUse: "b", former: "a", public: "p", told: "ba", record: "ba"},
		{inUse: "c", former: "a", missing: 1, told: "a", record: "ba"},
		{inUse: "c", former: "a", public: "b", told: "cab", record: "cba"},
		{inUse: "a", former: "bc", told: "abc", record: "cba"},
		{inUse: "a", former: "bc" + many, told: "abc" + many[:21], record: "cba" + many[:21]},
		{inUse: "ad", former: "bc" + many, told: "adbc" + many[:21], record: "adcb" + many[:21]},
		{ends: true, inUse: "d", former: "abc", told: "d", record: "d"},
		{inUse: "e", missing: 1, record: "d"},
	} {
		if step.ends {
			change := by(operatorKey, &pb.ChangeControl{Change: endSecrets})
			next, event, err := Decide(d.ControlState, change, time.Time{})
			if d.ControlState = next; err != nil || event.GetAction() != "end-secrets" {
				t.Fatalf("the end got %v and %v", event, err)
			}
		}
		got := note(&apiv1.NoteSecretsRequest{
			Salt: salt, InUse: fingerprintsOf(step.inUse), Former: fingerprintsOf(step.former),
			Public: fingerprintsOf(step.public),
		})
		record := lettersOf(findUpstreamSecrets(d.ControlState, "crm").GetFingerprints())
		if got.Missing != step.missing || lettersOf(got.Recorded) != step.told || record != step.record {
			t.Fatalf("step %d lacks %d, is told %s, and leaves %s", i, got.Missing, lettersOf(got.Recorded), record)
		}
	}
}
