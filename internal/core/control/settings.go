package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// maxSettings bounds one service's settings, in bytes.
const maxSettings = 8 << 10

// FindSettings returns what an operator has set for the service, or nil. Do not change it.
func FindSettings(state *pb.ControlState, service string) *apiv1.ProxySettings {
	return find(state.Settings, func(s *pb.ServiceSettings) bool { return s.Service == service }).GetSettings()
}

// RouteAfter returns the upstream, the resolver and the credential file that a request would leave its service with.
func RouteAfter(state *pb.ControlState, request *apiv1.SetServiceRequest) (*apiv1.ProxySettings, error) {
	d := &draft{ControlState: proto.CloneOf(state)}
	_, err := d.setService(request)
	after := FindSettings(d.ControlState, request.GetService())
	return &apiv1.ProxySettings{
		Upstream: after.GetUpstream(), Resolver: after.GetResolver(), CredentialFile: after.GetCredentialFile(),
	}, err
}

// checkTried keeps two changes, of which each was tried alone, from together sending a credential to another host.
func checkTried(state *pb.ControlState, request *apiv1.SetServiceRequest, tried *apiv1.ProxySettings) error {
	if tried == nil {
		return nil
	}
	route, err := RouteAfter(state, request)
	if err == nil && !proto.Equal(route, tried) {
		return errCameBetween
	}
	return err
}

var errCameBetween = reason.Unavailable.Errorf("nothing was set, since another change of the service came between; " +
	"try again")

// setService takes values that the asking node has checked, since only the proxy's code knows which it can use.
func (d *draft) setService(request *apiv1.SetServiceRequest) (*apiv1.AuditEvent, error) {
	name := request.GetService()
	service := d.service(name)
	switch {
	case service == nil:
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them", name)
	case !service.External:
		return nil, reason.Invalid.Errorf("the service %q commits atomically, so it has no proxy to change", name)
	}
	before, after := FindSettings(d.ControlState, name), &apiv1.ProxySettings{}
	if !request.Replace {
		proto.Merge(after, before)
	}
	if request.Settings.GetJobs() != nil {
		after.Jobs = nil
	}
	proto.Merge(after, request.Settings)
	after.Former, after.FormerHeaders, after.ConfiguredHeaders = nil, nil, nil
	for _, list := range []*[]string{&after.AllowHeaders, &after.VaryingHeaders, &after.AllowParameters} {
		*list = slices.Compact(slices.Sorted(slices.Values(*list)))
	}
	if err := parseJobPatterns(after.Jobs); err != nil {
		return nil, err
	}
	allowedBefore := service.Allow
	if err := d.setAllowed(service, after, request); err != nil {
		return nil, err
	}
	if err := limits.Count("bytes of settings", proto.Size(after), maxSettings); err != nil {
		return nil, err
	}
	after.Former, after.FormerHeaders = before.GetFormer(), before.GetFormerHeaders()
	after.ConfiguredHeaders = before.GetConfiguredHeaders()
	if err := d.changeHeaders(before, after); err != nil {
		return nil, err
	}
	declaredBefore := declared.Spell(service.Declarations)
	if after.Upstream != before.GetUpstream() {
		d.changeUpstream(service, before, after, request)
	}
	if proto.Size(after) == 0 {
		after = nil
	}
	unchanged := proto.Equal(before, after) && slices.Equal(allowedBefore, service.Allow)
	if err := checkAccepted(service.Declarations, after); err != nil || unchanged {
		return nil, err
	}
	d.Settings = slices.DeleteFunc(d.Settings, func(s *pb.ServiceSettings) bool { return s.Service == name })
	if after != nil {
		d.Settings = append(d.Settings, &pb.ServiceSettings{Service: name, Settings: after})
	}
	detail := fmt.Sprintf("%s (before: %s)", SpellSettings(after), SpellSettings(before))
	if now := declared.Spell(service.Declarations); now != declaredBefore {
		detail += fmt.Sprintf("; declared: %s (before: %s)", now, declaredBefore)
	}
	return &apiv1.AuditEvent{Action: "set-service", Target: name, Detail: detail}, nil
}

// parseJobPatterns checks the patterns of the jobs, which may be nil, and spells them as they are matched.
func parseJobPatterns(jobs *apiv1.Jobs) (err error) {
	if jobs == nil {
		return nil
	}
	if jobs.Never, err = callpattern.ParseAll(jobs.Never); err != nil {
		return err
	}
	jobs.Allow, err = callpattern.ParseAll(jobs.Allow)
	return err
}

// setAllowed keeps the patterns in the map, where sinks read them. A restore brings back the map without
// the settings, and only --replace may widen what it allows to everything.
func (d *draft) setAllowed(service *apiv1.Service, after *apiv1.ProxySettings, request *apiv1.SetServiceRequest) error {
	if !request.Replace {
		after.Allow = slices.Concat(after.Allow, service.Allow)
	}
	allowed, err := callpattern.ParseAll(after.Allow)
	after.Allow, service.Allow = allowed, allowed
	return err
}

// changeUpstream leaves the resolver, the jobs' statuses and the declarations with the old upstream, whose open permits
// still need them. They say nothing about the new one: a resolver would call an attempt that it has never seen failed.
// An upstream that the service has had gets back what it had.
func (d *draft) changeUpstream(
	service *apiv1.Service, before, after *apiv1.ProxySettings, request *apiv1.SetServiceRequest,
) {
	given := request.Settings
	after.Resolver = given.GetResolver()
	if given.GetJobs() == nil {
		after.Jobs = declared.WithoutStatuses(after.Jobs)
	}
	after.Former = []*apiv1.ProxySettings{{
		Upstream: before.GetUpstream(), Resolver: before.GetResolver(),
		CredentialFile: before.GetCredentialFile(), Jobs: before.GetJobs(),
	}}
	had := find(before.GetFormer(), func(f *apiv1.ProxySettings) bool { return f.Upstream == after.Upstream })
	for _, former := range before.GetFormer() {
		if former != had && len(after.Former) < declared.MaxFormer {
			after.Former = append(after.Former, former)
		}
	}
	from, to := declared.Place(before.GetUpstream()), declared.Place(after.Upstream)
	service.Declarations = declared.Move(service.Declarations, from, to)
	first := FindFirstUpstream(d.ControlState, service.Name)
	if had == nil && first != "" && declared.Digest(after.Upstream) == first {
		// What it had is filed under no URL, and stays there for the permits of that time.
		had = find(after.Former, func(f *apiv1.ProxySettings) bool { return f.Upstream == "" })
		service.Declarations = declared.WithFirsts(service.Declarations)
	}
	if had != nil && !request.Replace {
		after.Resolver = cmp.Or(given.GetResolver(), had.Resolver)
		after.CredentialFile = cmp.Or(given.GetCredentialFile(), had.CredentialFile)
		after.Jobs = cmp.Or(given.GetJobs(), had.Jobs)
	}
}

// checkAccepted refuses to have a 202 both end its permit and start a job, which would then land after the certificate.
func checkAccepted(declarations *apiv1.Declarations, settings *apiv1.ProxySettings) error {
	if settings.GetJobs() != nil && declared.IsFinal(declarations, declared.Accepted) {
		return reason.Invalid.Errorf("a 202 cannot both be final and start a job that is followed; first withdraw " +
			"the one that is untrue, with --replace in `rootfence service declare` or `rootfence service set`")
	}
	return nil
}

// SpellSettings lists the settings for people, by the names of their flags. It shows no URL's secret.
func SpellSettings(s *apiv1.ProxySettings) string {
	var parts []string
	add := func(name string, values ...string) {
		if value := strings.Join(values, ","); value != "" {
			parts = append(parts, name+"="+value)
		}
	}
	add("upstream", secreturl.Hide(s.GetUpstream()))
	add("credential-file", s.GetCredentialFile())
	add("resolver", secreturl.Hide(s.GetResolver()))
	add("public-url", secreturl.Hide(s.GetPublicUrl()))
	for _, pattern := range s.GetAllow() {
		add("allow", "'"+pattern+"'")
	}
	add("allow-headers", s.GetAllowHeaders()...)
	add("varying-headers", s.GetVaryingHeaders()...)
	add("allow-parameters", s.GetAllowParameters()...)
	if s.GetTimeoutMs() > 0 {
		add("timeout", (time.Duration(s.TimeoutMs) * time.Millisecond).String())
	}
	add("job-url", secreturl.HideQuery(s.GetJobs().GetUrl()))
	add("job-field", s.GetJobs().GetField())
	add("job-committed", s.GetJobs().GetCommitted()...)
	add("job-refused", s.GetJobs().GetRefused()...)
	add("job-unknown", s.GetJobs().GetUnknown()...)
	for _, pattern := range s.GetJobs().GetAllow() {
		add("job-allow", "'"+pattern+"'")
	}
	for _, pattern := range s.GetJobs().GetNever() {
		add("job-never", "'"+pattern+"'")
	}
	if parts == nil {
		return "nothing"
	}
	return strings.Join(parts, " ")
}
