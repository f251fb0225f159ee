package control

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// maxFormerHeaders bounds a service's earlier lists of headers, in bytes. Keys never expire, so none is dropped.
const maxFormerHeaders = 256 << 10

// LacksHeaders reports lists of a node's configuration that the service's settings do not have yet.
func LacksHeaders(state *pb.ControlState, configured *pb.ConfiguredHeaders) bool {
	isSame := func(lists *apiv1.ProxySettings) bool { return proto.Equal(lists, ListsOf(configured)) }
	return !slices.ContainsFunc(FindSettings(state, configured.GetService()).GetConfiguredHeaders(), isSame)
}

// ListsOf returns the lists of a node's configuration as settings keep them.
func ListsOf(configured *pb.ConfiguredHeaders) *apiv1.ProxySettings {
	return &apiv1.ProxySettings{
		AllowHeaders: configured.GetAllowHeaders(), VaryingHeaders: configured.GetVaryingHeaders(),
	}
}

// keepLists adds the lists from before a change to the former ones, by which a proxy knows a retry and makes its keys.
func keepLists(before, after *apiv1.ProxySettings) {
	after.FormerHeaders = append(slices.Clone(after.FormerHeaders), declared.LastHeaders(before))
}

func checkKeptLists(s *apiv1.ProxySettings) error {
	kept := &apiv1.ProxySettings{FormerHeaders: s.FormerHeaders, ConfiguredHeaders: s.ConfiguredHeaders}
	return limits.Count("bytes of earlier lists of headers", proto.Size(kept), maxFormerHeaders)
}

// noteHeaders follows an edit of the lists in a node's configuration, or the node's first start.
func (d *draft) noteHeaders(configured *pb.ConfiguredHeaders) error {
	if !LacksHeaders(d.ControlState, configured) {
		return nil
	}
	settings := FindSettings(d.ControlState, configured.Service)
	if settings == nil {
		settings = &apiv1.ProxySettings{}
		d.Settings = append(d.Settings, &pb.ServiceSettings{Service: configured.Service, Settings: settings})
	}
	if len(settings.ConfiguredHeaders) > 0 {
		keepLists(settings, settings)
	}
	for _, then := range settings.FormerHeaders {
		if len(then.ConfiguredHeaders) == 0 { // An operator replaced it before any node had reported.
			then.ConfiguredHeaders = []*apiv1.ProxySettings{ListsOf(configured)}
		}
	}
	settings.ConfiguredHeaders = append(settings.ConfiguredHeaders, ListsOf(configured))
	return checkKeptLists(settings)
}

// changeHeaders follows an operator's change of the settings.
func (d *draft) changeHeaders(before, after *apiv1.ProxySettings) error {
	variesOtherwise := !slices.Equal(before.GetVaryingHeaders(), after.VaryingHeaders)
	if variesOtherwise || !slices.Equal(before.GetAllowHeaders(), after.AllowHeaders) {
		keepLists(before, after)
	}
	var allowedEarlier []string
	for _, then := range after.FormerHeaders {
		for _, name := range then.VaryingHeaders {
			counts := overlaps(after.AllowHeaders, name) && !covers(after.VaryingHeaders, name)
			if counts && !covers(allowedEarlier, name) {
				return reason.Invalid.Errorf("%s has passed as a varying header, so the keys that the API was sent do "+
					"not stand for it, and with other keys a repeat would act twice; leave it varying, withdraw it, "+
					"or add another service that allows it", name)
			}
		}
		allowedEarlier = append(allowedEarlier, then.AllowHeaders...)
		for _, configured := range then.ConfiguredHeaders {
			allowedEarlier = append(allowedEarlier, configured.AllowHeaders...)
		}
	}
	return checkKeptLists(after)
}

// covers reports whether a list has every header that an entry stands for. One that ends in "*" is a prefix.
func covers(list []string, entry string) bool {
	return slices.ContainsFunc(list, func(listed string) bool {
		prefix, isPrefix := strings.CutSuffix(strings.ToLower(listed), "*")
		return strings.EqualFold(listed, entry) || isPrefix && strings.HasPrefix(strings.ToLower(entry), prefix)
	})
}

// overlaps reports whether it has any.
func overlaps(list []string, entry string) bool {
	return covers(list, entry) ||
		slices.ContainsFunc(list, func(listed string) bool { return covers([]string{entry}, listed) })
}
