package temporalguard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.temporal.io/sdk/activity"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A wait is an activity that fails until a suspension ends. The server retries it outside the history, and it reads
// the suspensions, so waiting takes no place in a history or a manifest.
// See journal/bugs/temporal/suspended-service-terminates-wide-workflow.md.

// suspendedRoot stands among the suspended services for the carrier's root. No service has this name.
const suspendedRoot = "its root"

// checkResumed returns SUSPENDED while the call that has this carrier should go on waiting.
// Otherwise it returns the note for the call's next wait.
func (f *Fence) checkResumed(ctx context.Context, carrier string, l lineage) (note string, err error) {
	own, err := token.Parse(carrier)
	var w serviceWait
	if err == nil && !l.Child {
		w, err = f.lookAtServices(ctx, servicesOf(own), l)
	}
	if err == nil && l.Wait > 0 && !w.allSuspended() {
		err = f.checkRoot(ctx, carrier, own.Carrier, l.Wait)
	}
	switch {
	case errors.Is(err, reason.Suspended) && len(w.suspended) > 0:
		activity.RecordHeartbeat(ctx, []string{suspendedRoot})
	case err == nil && w.goesOn():
		activity.RecordHeartbeat(ctx, w.suspended)
		err = reason.Suspended.Errorf("the services %q are suspended", w.suspended)
	}
	return w.note(), err
}

func (f *Fence) checkRoot(ctx context.Context, text string, own ident.Carrier, waits int) error {
	if gone, err := f.withdrawnBy(ctx, own.Birth); err == nil && !gone.suspended && !gone.has(own) {
		return nil
	}
	// Another root may hold the carrier. A new name is refused while all that do are suspended.
	_, err := f.spawn(ctx, text, fmt.Sprint("resumed ", waits), probeKind)
	return err
}

func (f *Fence) lookAtServices(ctx context.Context, services []string, l lineage) (serviceWait, error) {
	standing, err := f.serviceSuspensions(ctx)
	if mayPass(err) {
		return serviceWait{}, err
	}
	info := activity.GetInfo(ctx)
	w := serviceWait{services: len(services), attempt: int(info.Attempt)}
	for _, service := range services {
		covers := func(s *apiv1.ServiceSuspension) bool { return s.All || s.Service == service }
		if slices.ContainsFunc(standing, covers) {
			w.suspended = append(w.suspended, service)
		}
	}
	if w.readNote(l.Note); info.ActivityType.Name == watchType {
		w.guesses = l.Wait - 1 // Calls share a watch, so it has no note. Its timeout bounds it.
	}
	_ = activity.GetHeartbeatDetails(ctx, &w.before) // The first attempt has none.
	return w, nil
}

// serviceWait is what one attempt of a wait knows about the services of its token.
type serviceWait struct {
	services int
	// suspended has those that are suspended now, and before those that were at the last attempt of any of the
	// call's waits.
	suspended, before []string
	// guesses counts the call's last waits that ended without a resume, and attempt this wait's attempts.
	guesses, attempt int
}

// goesOn reports whether the call would probably be refused again. A refusal does not name its service, so while only
// some are suspended the call is also tried now and then, eight times as seldom after each such guess.
func (w *serviceWait) goesOn() bool {
	return w.allSuspended() || len(w.suspended) > 0 && !w.sawResume() && w.attempt <= 4<<(3*min(max(w.guesses, 0), 8))
}

func (w *serviceWait) allSuspended() bool { return w.services > 0 && len(w.suspended) == w.services }

func (w *serviceWait) sawResume() bool {
	return slices.ContainsFunc(w.before, func(name string) bool { return !slices.Contains(w.suspended, name) })
}

// note is the result of a wait that ends while services are suspended: the count of guesses and those services, with
// spaces between them. Without it, the next wait would miss a resume that comes before its first attempt.
func (w *serviceWait) note() string {
	if len(w.suspended) == 0 {
		return ""
	}
	guesses := w.guesses + 1
	if w.sawResume() {
		guesses = 0
	}
	return fmt.Sprintf("%d %s", guesses, strings.Join(w.suspended, " "))
}

func (w *serviceWait) readNote(note string) {
	words := strings.Split(note, " ")
	w.guesses, _ = strconv.Atoi(words[0]) // No note means no guess.
	w.before = words[1:]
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
