package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// controlLog has pages of three events.
type controlLog struct {
	replica.Role
	events []*apiv1.AuditEvent
}

func (l *controlLog) Request(request proto.Message, reply replica.Reply) {
	rest := l.events[request.(*pb.ListAudit).After:]
	reply(&pb.AuditPage{Events: rest[:min(len(rest), 3)], More: len(rest) > 3}, nil)
}

type fifthLeader struct{ replica.Leader }

func (fifthLeader) Version() topology.Version { return topology.FifthVersion }
func (fifthLeader) Now() replica.Instant      { return 0 }

type objectsByName struct {
	Store
	data map[string][]byte
}

func (o objectsByName) Put(name string, data []byte) error {
	o.data[name] = data
	return nil
}

func (o objectsByName) Get(name string, offset, length int64) ([]byte, error) {
	data, found := o.data[name]
	if !found {
		return nil, ErrMissing
	}
	return data[offset:min(offset+length, int64(len(data)))], nil
}

func TestAPointHasEachEventOfTheControlGroupOnce(t *testing.T) {
	objects := objectsByName{data: map[string][]byte{}}
	log := &controlLog{}
	m := &pointMaker{Role: log, leader: fifthLeader{}, jobs: jobs{config: &Config{Go: func(job func()) { job() }}}}
	var want []string
	for round, added := range []int{0, 1, 0, 2, 1, 0, 2, 7, 0, 0, 3} {
		for range added {
			want = append(want, fmt.Sprint(len(want)))
			log.events = append(log.events, &apiv1.AuditEvent{Target: want[len(want)-1]})
		}
		if round == 8 {
			clear(objects.data)
		}
		p := &Point{RestorePoint: &pb.RestorePoint{Map: &apiv1.ClusterMap{}}, Store: objects}
		for m.copyEvents(p, func(err error) { must.Do(t, err) }); len(m.running) > 0; {
			m.finishJobs()
		}
		var got []string
		must.Do(t, p.EachControlEvent(func(e *apiv1.AuditEvent) { got = append(got, e.Target) }))
		if !slices.Equal(got, want) {
			t.Fatalf("point %d has %v of %v", round, got, want)
		}
	}
}

func TestTheControlGroupsEventsAreArchivedWithoutTheSecretsOfURLs(t *testing.T) {
	events := []*apiv1.AuditEvent{
		{Action: "set-provider", Detail: "issuer: https://idp.test/Tenant, keys: https://idp.test/keys?k=a Secret"},
		{Action: "set-service", Detail: "upstream=https://u:Secret@a.test/v1 (before: job-url=https://a.test/Secret)"},
	}
	want := []string{
		"issuer: https://idp.test/Tenant, keys: https://idp.test/keys?HIDDEN",
		"upstream=https://HIDDEN@a.test/v1 (before: job-url=https://a.test/HIDDEN)",
	}
	for i, event := range eventsWithoutSecrets(events) {
		if event.Detail != want[i] || !strings.Contains(events[i].Detail, "Secret") {
			t.Errorf("%q is archived as %q", events[i].Detail, event.Detail)
		}
	}
}

func TestOnlyAWholePointOfTheLeadersKeySaysWhichBatchesItNeeds(t *testing.T) {
	config := &Config{Signers: map[string]certificate.Signer{certificate.Authority: {KeyID: "new"}}}
	point := &pb.RestorePoint{Positions: []*pb.GroupPosition{{Group: 1, Last: &pb.BatchInfo{WholeFrom: 7}}}}
	for _, tc := range []struct {
		key   string
		whole bool
		want  uint64
	}{{"new", true, 7}, {"old", true, 0}, {"new", false, 0}} {
		m := &pointMaker{jobs: jobs{config: config}, last: &Point{RestorePoint: point, keyID: tc.key}, whole: tc.whole}
		if got := m.pointFrom()[1]; got != tc.want {
			t.Errorf("%+v: %d", tc, got)
		}
	}
}
