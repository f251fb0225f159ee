package control

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func setWebhook(url string) *pb.ChangeControl {
	request := &apiv1.SetWebhookRequest{Name: "pager", Url: url}
	return by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetWebhook{SetWebhook: request}})
}

func setProvider(change *apiv1.Provider) *pb.ChangeControl {
	p := &apiv1.Provider{
		Name: "corp", Issuer: "i", Audiences: []string{"a"}, KeysUrl: "https://a.example", EmailLabel: "e",
	}
	proto.Merge(p, change)
	request := &apiv1.SetProviderRequest{Provider: p}
	return by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetProvider{SetProvider: request}})
}

func observe(service string, on bool) *pb.ChangeControl {
	request := &apiv1.ObserveRequest{Service: service, On: &on}
	return by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_Observe{Observe: request}})
}

func withProxy(t *testing.T, version topology.Version) *pb.ControlState {
	add := addService("crm", 1, "n1", "n2", "n3")
	add.GetAddService().Service.External = true
	state := after(t, add)
	state.Map.ClusterVersion = uint32(version)
	return state
}

func TestWebhooksProvidersAndObservingAreSafeToRetry(t *testing.T) {
	changes := []*pb.ChangeControl{setWebhook("https://a.example"), setProvider(nil), observe("crm", true)}
	for _, change := range changes {
		state, event, err := Decide(withProxy(t, topology.ThirdVersion), change, time.Time{})
		if err != nil || event == nil {
			t.Fatalf("%v got the event %v and the error %v", change, event, err)
		}
		if again, event, err := Decide(state, change, time.Time{}); again != state || event != nil || err != nil {
			t.Errorf("the retry of %v got the event %v and the error %v", change, event, err)
		}
	}
}

func TestAProvidersEventHasNoSecretOfItsURL(t *testing.T) {
	const address = "https://a.example/keys?api_key=Secret"
	change := setProvider(&apiv1.Provider{KeysUrl: address})
	state, event, err := Decide(withProxy(t, topology.ThirdVersion), change, time.Time{})
	if err != nil || event.Detail != "issuer: i, keys: https://a.example/keys?HIDDEN" {
		t.Fatalf("got the event %v and the error %v", event, err)
	}
	if got := FindProvider(state, "corp").KeysUrl; got != address {
		t.Errorf("the keys would be fetched from %s", got)
	}
}

func TestBadWebhooksAndProvidersAreRefused(t *testing.T) {
	for name, change := range map[string]*pb.ChangeControl{
		"plain text":         setWebhook("http://a.example"),
		"no scheme":          setWebhook("a.example/hook"),
		"keys in plain text": setProvider(&apiv1.Provider{KeysUrl: "http://a.example"}),
		"a poll in the same": setProvider(&apiv1.Provider{PollUrl: "http://a.example"}),
		"a path as a name":   setProvider(&apiv1.Provider{Name: "../keys"}),
		"a stray space":      setProvider(&apiv1.Provider{EmailLabel: "owner "}),
		"an empty audience":  setProvider(&apiv1.Provider{Audiences: []string{""}}),
		"an event's name":    setProvider(&apiv1.Provider{Events: []string{"session-revoked"}}),
		"no provider":        by(operatorKey, &pb.ChangeControl{Change: &pb.ChangeControl_SetProvider{}}),
	} {
		_, _, err := Decide(withProxy(t, topology.ThirdVersion), change, time.Time{})
		if !errors.Is(err, reason.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
