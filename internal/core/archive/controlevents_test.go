package archive

import (
	"errors"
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

// badSectors cannot read some objects, even after they are written again.
type badSectors struct {
	objectsByName
	bad map[string]bool
}

func (o badSectors) Get(name string, offset, length int64) ([]byte, error) {
	if o.bad[name] {
		return nil, errors.New("input/output error")
	}
	return o.objectsByName.Get(name, offset, length)
}

func TestPointsGoOnWithoutThePagesThatCannotBeRead(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		objects := badSectors{objectsByName{data: map[string][]byte{}}, map[string]bool{}}
		log := &controlLog{}
		for i := range 4 {
			log.events = append(log.events, &apiv1.AuditEvent{Target: fmt.Sprint(i)})
		}
		m := &pointMaker{Role: log, leader: fifthLeader{}, jobs: jobs{config: &Config{Go: func(job func()) { job() }}}}
		for round := range 4 {
			if newLeader {
				m.copied = copiedEvents{}
			}
			p := &Point{RestorePoint: &pb.RestorePoint{Map: &apiv1.ClusterMap{}}, Store: objects}
			var failure error
			for range len(objects.bad) + 1 {
				for m.copyEvents(p, func(err error) { failure = err }); len(m.running) > 0; {
					m.finishJobs()
				}
			}
			got := 0
			err := errors.Join(failure, p.EachControlEvent(func(*apiv1.AuditEvent) { got++ }))
			if err != nil || got != len(log.events) {
				t.Fatalf("new leader %t: point %d has %d events, and the error %v", newLeader, round, got, err)
			}
			for name := range objects.data {
				objects.bad[name] = true
			}
		}
	}
}

func TestTheControlGroupsEventsAreArchivedWithoutTheSecretsOfURLs(t *testing.T) {
	events := []*apiv1.AuditEvent{
		{Action: "set-provider", Detail: "issuer: https://idp.test/Tenant, keys: https://idp.test/keys?k=a Secret"},
		{Action: "set-service", Detail: "upstream=https://u:Secret@a.test/v1 (before: job-url=https://a.test/Secret)"},
		{Action: "set-service", Detail: "job-url=/t/{id}?k=Secret job-field=s (before: job-url=/{id}?k=Secret)"},
		{Action: "set-service", Detail: "job-url=/t/{id}?k=Secret&to=https://a.test/;Secret (before: nothing)"},
		{Action: "set-service", Detail: "job-url=/Secret/{id} job-field=a?b (before: job-url={links.self})"},
	}
	want := []string{
		"issuer: https://idp.test/Tenant, keys: https://idp.test/keys?HIDDEN",
		"upstream=https://HIDDEN@a.test/v1 (before: job-url=https://a.test/HIDDEN)",
		"job-url=/t/{id}?HIDDEN job-field=s (before: job-url=/{id}?HIDDEN)",
		"job-url=/t/{id}?HIDDEN (before: nothing)",
		"job-url=/Secret/{id} job-field=a?b (before: job-url={links.self})",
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
