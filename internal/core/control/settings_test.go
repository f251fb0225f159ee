package control

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestSettingsAddUpAndNeverContradictADeclaration(t *testing.T) {
	set := func(settings *apiv1.ProxySettings, replace bool) *pb.ChangeControl {
		request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings, Replace: replace}
		return by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}})
	}
	allow := func(name string) *pb.ChangeControl {
		return set(&apiv1.ProxySettings{AllowHeaders: []string{name}}, false)
	}
	follow := func(status string) *pb.ChangeControl {
		return set(&apiv1.ProxySettings{Jobs: &apiv1.Jobs{Committed: []string{status}}}, false)
	}
	final := by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_Declare{Declare: &apiv1.DeclareRequest{
		Service: "crm", Declarations: &apiv1.Declarations{FinalStatuses: []int32{202}},
	}}})
	state := withProxy(t, topology.ThirdVersion)
	for i, step := range []struct {
		change  *pb.ChangeControl
		want    string
		refusal reason.Reason
	}{
		{change: set(nil, false), want: "nothing"},
		{change: allow("B"), want: "allow-headers=B"},
		{change: allow("A"), want: "allow-headers=A,B"},
		{change: allow(strings.Repeat("C", maxSettings)), refusal: reason.TooLarge},
		{change: follow("ok"), want: "allow-headers=A,B job-committed=ok"},
		{change: follow("done"), want: "allow-headers=A,B job-committed=done"},
		{change: final, refusal: reason.Invalid},
		{change: set(nil, true), want: "nothing"},
		{change: final, want: "nothing"},
		{change: follow("done"), refusal: reason.Invalid},
	} {
		next, _, err := Decide(state, step.change, time.Time{})
		if step.refusal != "" && errors.Is(err, step.refusal) {
			continue
		}
		if err != nil || SpellSettings(FindSettings(next, "crm")) != step.want {
			t.Fatalf("step %d got %v, %v", i, next.GetSettings(), err)
		}
		if state, _, _ = Decide(next, step.change, time.Time{}); state != next {
			t.Errorf("the retry of step %d changed the state", i)
		}
	}
}

func TestANewUpstreamInheritsNoResolverAndNoDeclaration(t *testing.T) {
	const first, second = "https://first.example/hook/B0sesame", "https://second.example"
	state := withProxy(t, topology.FourthVersion)
	change := func(c *pb.ChangeControl) {
		next, event, err := Decide(state, by(operatorKey, c), time.Time{})
		if state = next; err != nil || strings.Contains(event.GetDetail(), "sesame") {
			t.Fatalf("got %v, %v", event, err)
		}
	}
	set := func(settings *apiv1.ProxySettings) {
		request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings}
		change(&pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}})
	}
	declare := func(add bool, statuses ...int32) {
		request := &apiv1.DeclareRequest{Service: "crm", Add: add}
		request.Declarations = &apiv1.Declarations{FinalStatuses: statuses}
		change(&pb.ChangeControl{Change: &pb.ChangeControl_Declare{Declare: request}})
	}
	check := func(resolver string, byUpstream map[string]string) {
		t.Helper()
		if got := FindSettings(state, "crm").Resolver; got != resolver {
			t.Errorf("the resolver is %q, want %q", got, resolver)
		}
		for upstream, want := range byUpstream {
			all := (&draft{ControlState: state}).service("crm").Declarations
			if got := declared.Spell(declared.At(all, traits.Upstream{Place: declared.Place(upstream)})); got != want {
				t.Errorf("%q has %s, want %s", upstream, got, want)
			}
		}
	}
	declare(true, 500)
	old := (&draft{ControlState: state}).service("crm").Declarations
	if declared.At(old, traits.Upstream{Place: declared.Place(first), Moved: true}) != nil {
		t.Error("a node whose map is behind applies the old upstream's declarations to the new one")
	}
	set(&apiv1.ProxySettings{Upstream: first, Resolver: "https://first.example/resolve?code=sesame"})
	declare(true, 503)
	set(&apiv1.ProxySettings{Upstream: second})
	check("", map[string]string{"": "final-status=500", first: "final-status=503", second: "nothing"})
	declare(true, 504)
	set(&apiv1.ProxySettings{Upstream: first})
	check("https://first.example/resolve?code=sesame", map[string]string{
		first: "final-status=503", second: "final-status=504",
	})
	declare(false)
	for i := range 2 * declared.MaxFormer {
		set(&apiv1.ProxySettings{Upstream: fmt.Sprint(second, "/v", i)})
		declare(true, 500)
	}
	check("", map[string]string{"": "nothing", first: "nothing", second: "nothing", second + "/v0": "nothing"})
}

func TestEachUpstreamKeepsItsOwnCredentialAndJobs(t *testing.T) {
	const first, second = "https://first.example", "https://second.example"
	set := func(state *pb.ControlState, settings *apiv1.ProxySettings) (*pb.ControlState, error) {
		request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings}
		change := &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}}
		next, _, err := Decide(state, by(operatorKey, change), time.Time{})
		return next, err
	}
	state := withProxy(t, topology.FifthVersion)
	jobs := &apiv1.Jobs{Url: "Location", Field: "state", Committed: []string{"done"}}
	for _, step := range []struct {
		given *apiv1.ProxySettings
		want  string
	}{
		{
			&apiv1.ProxySettings{Upstream: first, CredentialFile: "/a", Jobs: jobs},
			"credential-file=/a job-url=Location job-field=state job-committed=done",
		},
		{
			&apiv1.ProxySettings{Upstream: second, CredentialFile: "/b"},
			"credential-file=/b job-url=Location job-field=state",
		},
		{
			&apiv1.ProxySettings{Upstream: first},
			"credential-file=/a job-url=Location job-field=state job-committed=done",
		},
	} {
		var err error
		state, err = set(state, step.given)
		want := "upstream=" + step.given.Upstream + " " + step.want
		if got := SpellSettings(FindSettings(state, "crm")); err != nil || got != want {
			t.Fatalf("got %s, %v, want %s", got, err, want)
		}
	}
}

func TestTheFirstUpstreamIsKnownByItsURLToo(t *testing.T) {
	const first = "https://first.example"
	state := withProxy(t, topology.FifthVersion)
	state.FirstUpstreams = []*pb.FirstUpstream{{Service: "crm", Digest: declared.Digest(first)}}
	(&draft{ControlState: state}).service("crm").Declarations = &apiv1.Declarations{FinalStatuses: []int32{500}}
	for _, settings := range []*apiv1.ProxySettings{
		{Jobs: &apiv1.Jobs{Url: "Location", Committed: []string{"done"}}},
		{Upstream: "https://second.example", CredentialFile: "/second"},
		{Upstream: first + "/"},
	} {
		request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings}
		change := &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}}
		var err error
		if state, _, err = Decide(state, by(operatorKey, change), time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	all := (&draft{ControlState: state}).service("crm").Declarations
	there := declared.At(all, traits.Upstream{Place: declared.Place(first + "/")})
	got := SpellSettings(FindSettings(state, "crm")) + " " + declared.Spell(there)
	if got != "upstream=https://first.example/ job-url=Location job-committed=done final-status=500" {
		t.Errorf("back at the first upstream, the service has %s", got)
	}
}

func TestCallsThatStartNoJobNeedGoodPatterns(t *testing.T) {
	settings := &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Never: []string{"/orders"}}}
	request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings}
	change := by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}})
	if _, _, err := Decide(withProxy(t, topology.FifthVersion), change, time.Time{}); !errors.Is(err, reason.Invalid) {
		t.Errorf("a pattern with no method got %v", err)
	}
}

func TestListsThatWereReplacedBeforeAProxyReportedGetItsPart(t *testing.T) {
	request := &apiv1.SetServiceRequest{Service: "crm", Settings: &apiv1.ProxySettings{VaryingHeaders: []string{"A"}}}
	change := by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}})
	set := func(d *draft) (err error) {
		d.ControlState, _, err = Decide(d.ControlState, change, time.Time{})
		return err
	}
	report := func(d *draft) error {
		return d.noteHeaders(&pb.ConfiguredHeaders{Service: "crm", AllowHeaders: []string{"X-Tenant"}})
	}
	early := &draft{ControlState: withProxy(t, topology.FifthVersion)}
	late := &draft{ControlState: withProxy(t, topology.FifthVersion)}
	if err := errors.Join(set(early), report(early), report(late), set(late)); err != nil {
		t.Fatal(err)
	}
	got, want := FindSettings(early.ControlState, "crm"), FindSettings(late.ControlState, "crm")
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestANewAddressMayBeInAnotherZone(t *testing.T) {
	d := &draft{ControlState: withProxy(t, topology.FifthVersion)}
	for _, zone := range []string{"far", ""} {
		moved := &apiv1.Node{Name: d.Map.Nodes[0].Name, Url: "https://h" + zone + ":1", PeerAddress: "h:2", Zone: zone}
		if _, err := d.setAddress(moved); err != nil || d.Map.Nodes[0].Zone != "far" {
			t.Errorf("with the zone %q: %v, and %v", zone, err, d.Map.Nodes[0])
		}
	}
}

func TestAnOldDeclarationAboutReadsIsRenewedOnlyByNameAndAtVersionEight(t *testing.T) {
	state := testState()
	state.Map.Services = []*apiv1.Service{{Name: "crm", External: true}}
	reads, other := &apiv1.Declarations{ReadsHaveNoEffects: true}, &apiv1.Declarations{FinishedWithinMs: 1000}
	for i, step := range []struct {
		version topology.Version
		add     *apiv1.Declarations
		renewed bool
	}{
		{topology.SeventhVersion, reads, false},
		{topology.EighthVersion, other, false},
		{topology.EighthVersion, &apiv1.Declarations{ReadsStartNoHelpers: true}, false},
		{topology.EighthVersion, reads, true},
		{topology.EighthVersion, &apiv1.Declarations{FinalStatuses: []int32{500}}, true},
	} {
		state.Map.ClusterVersion = uint32(step.version)
		d := &draft{ControlState: state}
		must.Get(d.declare(&apiv1.DeclareRequest{Service: "crm", Add: true, Declarations: step.add}))
		if got := d.service("crm").Declarations; !got.ReadsHaveNoEffects || got.ReadsStartNoHelpers != step.renewed {
			t.Errorf("after step %d the declarations are %v", i, got)
		}
	}
}
