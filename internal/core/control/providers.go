package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A provider may have so many audiences and so many events.
const maxProviderList = 16

// FindProvider returns the identity provider with that name, or nil.
func FindProvider(state *pb.ControlState, name string) *apiv1.Provider {
	return find(state.Providers, func(p *apiv1.Provider) bool { return p.Name == name })
}

func checkProvider(p *apiv1.Provider) error {
	err := cmp.Or(limits.Name("the provider's name", p.GetName()), limits.URL("the URL of its keys", p.GetKeysUrl()),
		limits.Count("audiences", len(p.GetAudiences()), maxProviderList),
		limits.Count("events", len(p.GetEvents()), maxProviderList))
	switch {
	case err != nil:
		return err
	case p.Issuer == "" || len(p.Audiences) == 0 || slices.Contains(p.Audiences, ""):
		return reason.Invalid.Errorf("the issuer or an audience is empty; give the iss and the aud of its tokens")
	case p.EmailLabel+p.SubjectLabel+p.SessionLabel == "":
		return reason.Invalid.Errorf("no label is named, so no event could match a root; " +
			"name the label for an address, a subject or a session")
	case p.PollUrl != "":
		err = limits.URL("the URL to poll", p.PollUrl)
	}
	for _, event := range p.Events {
		if !strings.Contains(event, ":") {
			return reason.Invalid.Errorf("the event %.100q is no URI; write its whole type, from https:// on", event)
		}
	}
	// A stray space would make every event miss, and some without a word.
	for _, text := range slices.Concat(p.Audiences, p.Events,
		[]string{p.Issuer, p.EmailLabel, p.SubjectLabel, p.SessionLabel}) {
		if text != strings.TrimSpace(text) {
			return reason.Invalid.Errorf("%.100q has a space at one end; remove it", text)
		}
		err = cmp.Or(err, limits.OptionalText("a setting of the provider", text, limits.Address))
	}
	return err
}

func (d *draft) setProvider(p *apiv1.Provider) (*apiv1.AuditEvent, error) {
	if err := checkProvider(p); err != nil {
		return nil, err
	}
	// Every node would refuse a state with fields that it does not know.
	p = &apiv1.Provider{
		Name: p.Name, Issuer: p.Issuer, Audiences: p.Audiences, KeysUrl: p.KeysUrl,
		Events: p.Events, PollUrl: p.PollUrl,
		EmailLabel: p.EmailLabel, SubjectLabel: p.SubjectLabel, SessionLabel: p.SessionLabel,
	}
	if proto.Equal(FindProvider(d.ControlState, p.Name), p) {
		return nil, nil
	}
	d.removeProvider(p.Name)
	d.Providers = append(d.Providers, p)
	detail := fmt.Sprintf("issuer: %s, keys: %s", p.Issuer, secreturl.Hide(p.KeysUrl))
	return &apiv1.AuditEvent{Action: "set-provider", Target: p.Name, Detail: detail},
		limits.Count("providers", len(d.Providers), limits.Providers)
}

func (d *draft) removeProvider(name string) *apiv1.AuditEvent {
	if FindProvider(d.ControlState, name) == nil {
		return nil
	}
	d.Providers = slices.DeleteFunc(d.Providers, func(p *apiv1.Provider) bool { return p.Name == name })
	return &apiv1.AuditEvent{Action: "remove-provider", Target: name}
}
