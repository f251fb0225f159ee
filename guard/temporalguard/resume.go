package temporalguard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.temporal.io/sdk/activity"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A wait is an activity that fails until a suspension ends. The server retries it outside the history, and it reads
// the suspensions, so waiting takes no place in a history or a manifest.
// See journal/bugs/temporal/suspended-service-terminates-wide-workflow.md.

// checkResumed returns SUSPENDED while the call that has this carrier should go on waiting.
func (f *Fence) checkResumed(ctx context.Context, carrier string, l lineage) error {
	own, err := token.Parse(carrier)
	if err == nil && !l.Child {
		err = f.checkServices(ctx, servicesOf(own), l.Wait)
	}
	if err != nil || l.Wait == 0 {
		return err
	}
	if gone, err := f.withdrawnBy(ctx, own.Carrier.Birth); err == nil && !gone.suspended && !gone.has(own.Carrier) {
		return nil
	}
	// Another root may hold the carrier. A new name is refused while all that do are suspended.
	_, err = f.spawn(ctx, carrier, fmt.Sprint("resumed ", l.Wait), probeKind)
	return err
}

func (f *Fence) checkServices(ctx context.Context, services []string, waits int) error {
	standing, err := f.serviceSuspensions(ctx)
	if mayPass(err) {
		return err
	}
	w := serviceWait{services: len(services), waits: waits, attempt: int(activity.GetInfo(ctx).Attempt)}
	for _, service := range services {
		covers := func(s *apiv1.ServiceSuspension) bool { return s.All || s.Service == service }
		if slices.ContainsFunc(standing, covers) {
			w.suspended = append(w.suspended, service)
		}
	}
	_ = activity.GetHeartbeatDetails(ctx, &w.before) // The first attempt has none.
	if !w.goesOn() {
		return nil
	}
	activity.RecordHeartbeat(ctx, w.suspended)
	return reason.Suspended.Errorf("the services %q are suspended", w.suspended)
}

// serviceWait is what one attempt of a wait knows about the services of its token.
type serviceWait struct {
	services int
	// suspended has those that are suspended now, and before those that were at the last attempt.
	suspended, before []string
	// waits counts the call's waits, and attempt this wait's attempts.
	waits, attempt int
}

// goesOn reports whether the call would probably be refused again. A refusal does not name its service, so while only
// some are suspended the call is also tried now and then, eight times as seldom after each refusal.
func (w serviceWait) goesOn() bool {
	if len(w.suspended) == 0 || len(w.suspended) == w.services {
		return len(w.suspended) > 0
	}
	resumed := slices.ContainsFunc(w.before, func(name string) bool { return !slices.Contains(w.suspended, name) })
	return !resumed && w.attempt <= 4<<(3*min(max(w.waits-1, 0), 8))
}

// suspensionList is the last answer of ListServiceSuspensions, which asks every suspended partition.
type suspensionList struct {
	mutex    sync.Mutex
	heard    time.Time
	standing []*apiv1.ServiceSuspension
	err      error
}

// serviceSuspensions asks at most once in a second, for all the waits of this process.
func (f *Fence) serviceSuspensions(ctx context.Context) ([]*apiv1.ServiceSuspension, error) {
	list := &f.suspensions
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if time.Since(list.heard) >= time.Second {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		found, err := f.client.ListServiceSuspensions(ctx, &apiv1.ListServiceSuspensionsRequest{})
		list.heard, list.standing, list.err = time.Now(), found.GetSuspensions(), err
	}
	return list.standing, list.err
}

// mayPass reports a failure to get the cluster's answer.
func mayPass(err error) bool {
	r := reason.Of(err)
	return !errors.Is(err, reason.Suspended) && (r.Temporary() || r.Uncertain())
}
