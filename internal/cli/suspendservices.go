package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// firstWaitMs is how long a suspension of services may take before the command says how far it has come.
const firstWaitMs = 500

func (f *pauseFlags) namesServices() bool { return f.all || len(f.services) > 0 }

func (f *pauseFlags) checkServices(command *cobra.Command, ids []string) error {
	ofRoots := slices.ContainsFunc([]string{"epoch", "column", "suspension"}, command.Flags().Changed)
	if ofRoots || f.selection.ways(ids) > 0 || f.all && len(f.services) > 0 {
		return errors.New("nothing was changed; --service and --all hold for every root, " +
			"so give one of them, and nothing that names roots")
	}
	return nil
}

func (f *pauseFlags) suspendServices(command *cobra.Command, ids []string, why string) error {
	if err := f.checkServices(command, ids); err != nil {
		return err
	}
	c, err := f.cluster.connect(command.Context())
	if err != nil {
		return err
	}
	request := &apiv1.SuspendServicesRequest{
		Services: f.services, All: f.all, Reason: why, WaitMs: new(min(*f.waitMs, firstWaitMs)),
	}
	done, err := c.SuspendServices(command.Context(), request)
	if errors.Is(err, reason.Pending) && *f.waitMs > firstWaitMs {
		progress, _, _ := strings.Cut(reason.ToProto(err).Message, "; the suspension goes on")
		say(command.ErrOrStderr(), "Still waiting: %s.", progress)
		request.WaitMs = new(*f.waitMs - firstWaitMs)
		if done, err = c.SuspendServices(command.Context(), request); reason.Of(err).Temporary() {
			err = fmt.Errorf("%w\nthe suspension has been made, and `rootfence status` shows it", err)
		}
	}
	if err != nil {
		return notAcknowledged(err)
	}
	return f.output.print(command, done, func(w io.Writer) error {
		for _, s := range done.Suspensions {
			say(w, "Suspended %s. No root can commit there until the resume.", cmp.Or(s.Service, topology.AllServices))
		}
		return nil
	})
}

func (f *pauseFlags) resumeServices(command *cobra.Command, ids []string, owner string) error {
	if err := f.checkServices(command, ids); err != nil {
		return err
	}
	c, err := f.cluster.connect(command.Context())
	if err != nil {
		return err
	}
	soon, cancel := context.WithTimeout(command.Context(), callTimeout)
	defer cancel()
	before, unknown := c.ListServiceSuspensions(soon, &apiv1.ListServiceSuspensionsRequest{})
	left, err := c.ResumeServices(command.Context(), &apiv1.ResumeServicesRequest{
		Services: f.services, All: f.all, SuspendedBy: owner, WaitMs: f.waitMs,
	})
	if err != nil {
		return notAcknowledged(err)
	}
	return f.output.print(command, left, func(w io.Writer) error {
		f.sayResumed(w, before.GetSuspensions(), unknown == nil)
		saySuspended(w, left.Suspensions)
		return nil
	})
}

// sayResumed says "Resumed" only of what was seen to be suspended, since that is read as proof that it was paused.
func (f *pauseFlags) sayResumed(w io.Writer, before []*apiv1.ServiceSuspension, isKnown bool) {
	services := f.services
	if f.all {
		services = []string{""}
	}
	var resumed []string
	for _, service := range services {
		name := cmp.Or(service, "the fleet")
		switch {
		case slices.ContainsFunc(before, func(s *apiv1.ServiceSuspension) bool { return s.Service == service }):
			resumed = append(resumed, name)
		case isKnown:
			say(w, "There was no suspension of %s to end.", name)
		default:
			say(w, "No suspension of %s stands now. It is not known whether there was one.", name)
		}
	}
	if len(resumed) > 0 {
		say(w, "Resumed %s.", strings.Join(resumed, ", "))
	}
}

func saySuspended(w io.Writer, standing []*apiv1.ServiceSuspension) {
	for _, s := range standing {
		say(w, "A suspension stands for %s.", topology.SpellSuspension(s))
	}
}

// suspendedServices asks the control group, since the map of an edge or a node may be behind. The map has to do
// if that group is silent, or if an older release does not tell this key.
func suspendedServices(ctx context.Context, c *client.Client) (topology.Scope, error) {
	listing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if list, err := c.ListServiceSuspensions(listing, &apiv1.ListServiceSuspensionsRequest{}); err == nil {
		scope := &apiv1.SuspendServicesRequest{}
		for _, s := range list.Suspensions {
			scope.All, scope.Services = scope.All || s.All, append(scope.Services, s.Service)
		}
		slices.Sort(scope.Services)
		return scope, nil
	}
	refreshing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := c.RefreshMap(refreshing)
	return c.Map().GetSuspended(), err
}

// checkServicesResumed fails if a service of the resumed epochs still refuses their tokens.
func checkServicesResumed(ctx context.Context, c *client.Client, resumed []*apiv1.RootEpoch) error {
	const unknown = "the roots are resumed, but it is not known whether their services are suspended: %w"
	suspended, err := suspendedServices(ctx, c)
	if err != nil {
		return fmt.Errorf(unknown, err)
	}
	if !suspended.GetAll() && len(suspended.GetServices()) == 0 {
		return nil
	}
	var refusing []string
	for _, epoch := range resumed {
		root, err := incident.Patiently(ctx, c.GetRoot, epoch)
		if err != nil {
			return fmt.Errorf(unknown, err)
		}
		for _, service := range root.Services {
			if topology.Covers(suspended, service) && !slices.Contains(refusing, service) {
				refusing = append(refusing, service)
			}
		}
	}
	if len(refusing) == 0 {
		return nil
	}
	return ExitError{exitNotAcknowledged, fmt.Errorf("the roots are resumed, but a suspension of every root still "+
		"stands at %s; `rootfence status` shows whose it is", strings.Join(refusing, ", "))}
}
