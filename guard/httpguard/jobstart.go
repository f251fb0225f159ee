package httpguard

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// maxListWait is the longest that a read waits for one list of its root's permits before it is sent.
const maxListWait = 8 * time.Second

// openBeforeRead returns the open attempts whose job a read may poll, if its 202 would hold a revoke.
// Its job may end before that answer arrives, and only the node that began the job would then know of it.
func (x *exchange) openBeforeRead(ctx context.Context, attempt guard.Attempt) []guard.Attempt {
	if x.jobs == nil || !x.call.effect.Read || attempt.Declarations.GetReadsHaveNoEffects() {
		return nil
	}
	list := func(root string, wait time.Duration) ([]guard.Attempt, error) {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		return x.guard.OpenAttempts(ctx, root)
	}
	// A carrier's permits are in one partition, so another that is silent need not be waited out.
	birth := attempt.Carrier.Birth.Name()
	open, _ := list(birth, time.Second)
	if hasAttempt(open, attempt) {
		return open
	}
	// The carrier may be rebound. Its permits are under whichever roots held it, and its token does not name those.
	for wait := time.Second; wait <= maxListWait; wait *= 2 {
		if all, err := list("", wait); err == nil || hasAttempt(all, attempt) {
			return append(open, slices.DeleteFunc(all, func(a guard.Attempt) bool {
				return a.Carrier.Birth.Name() != birth && !isSameTenant(a.VoidScope, attempt.VoidScope)
			})...)
		}
	}
	return open
}

func hasAttempt(open []guard.Attempt, own guard.Attempt) bool {
	return slices.ContainsFunc(open, func(a guard.Attempt) bool { return a.ID == own.ID })
}

// withJob returns what the answer means, given what the owner has said about jobs.
// An answer that may start a job, for all that the proxy can see, counts as one that does.
func (x *exchange) withJob(ctx context.Context, result guard.Result, attempt guard.Attempt) guard.Result {
	if x.jobs == nil || result.Kind != guard.Started && x.startsNoJob(operationOf(x.call.method, x.hop.asked)) {
		return result
	}
	certain := result.Kind == guard.Started || x.hasJobHeader()
	switch {
	case certain:
	case result.Kind != guard.Done || x.call.effect.Read:
		return result
	case x.showsFailedJob(x.seen.fields):
		return guard.Result{Kind: guard.FinalFailure}
	case !x.mayHideJob(x.seen.fields):
		return result
	}
	var open []guard.Attempt
	if x.call.effect.Read {
		if x.outcomeOf(x.seen.fields) != ident.Open && x.answer.status == http.StatusOK {
			return result // It shows a job that is over.
		}
		// A poll is followed like any job, since nothing shows that it did not start the next one.
		// The list only helps to find the URL of a job that the answer does not name.
		open, _ = x.guard.OpenAttempts(ctx, attempt.Carrier.Birth.Name())
	}
	started, err := x.findJob(attempt.Carrier, slices.Concat(open, x.openBefore))
	alone := guard.Classify(guard.Observation{Kind: result.Kind, Status: result.Status, Read: x.call.effect.Read}, nil)
	started.presumed, started.done = !certain, alone.Outcome == ident.Committed && x.ended
	started.redirected = result.Kind == guard.Done && alone.Outcome == ident.Unknown && x.ended
	if result.Kind != guard.Started {
		// What the owner has declared about this status is not about a job.
		result = guard.Result{Kind: guard.Started}
	}
	result.Outlasts = traits.Job
	if err == nil {
		result.ExternalRef = started.ref(x.upstream.Credential)
		err = limits.Text("the URL of its status", result.ExternalRef, limits.ExternalRef)
	}
	if err != nil {
		x.log.Warn("a job cannot be followed, so its permit stays open"+started.advice(),
			"attempt", x.attempt, "err", err)
		if result.ExternalRef = externalref.UnfollowedJob; started.done || started.redirected {
			result.ExternalRef = unfollowed[alone.Outcome]
		}
		return result
	}
	x.recentJobs.Put(x.nameOfJob(attempt.Carrier, started.path), started)
	return result
}

func (x *exchange) hasJobHeader() bool {
	return len(x.seen.jobHeader) > 0 && x.headerMayNameJob(x.answer.status, x.call.effect.Read)
}

// headerMayNameJob is false for a Location that only says where to send the same request.
func (r *rules) headerMayNameJob(status int, read bool) bool {
	movesRequest := status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect ||
		read && status/100 == 3
	return !movesRequest || !strings.EqualFold(r.jobs.Url, "Location")
}

// isAskedBy lets the request have more parameters, such as how long to wait.
func (j job) isAskedBy(request *url.URL) bool {
	status, err := url.ParseRequestURI(j.path)
	if err != nil || status.Path != request.Path {
		return false
	}
	for name, values := range status.Query() {
		if !slices.Equal(values, request.Query()[name]) {
			return false
		}
	}
	return true
}

func (x *exchange) nameOfJob(carrier ident.Carrier, path string) string {
	path, _, _ = strings.Cut(path, "?")
	return carrier.Birth.Name() + " " + x.place + " " + path
}

// findJob returns the job that the answer names. A read that names none may have asked for a job's status,
// or have started another with its further parameters. Asking the same again will tell.
func (x *exchange) findJob(carrier ident.Carrier, open []guard.Attempt) (job, error) {
	path, err := x.namedPath()
	if err != nil && x.call.effect.Read {
		asked := x.hop.asked
		recent, _ := x.recentJobs.Get(x.nameOfJob(carrier, asked.RequestURI()))
		known := []job{recent}
		for _, a := range open {
			if started, isJob := jobOf(a.ExternalRef); isJob {
				known = append(known, started)
			}
		}
		at := slices.IndexFunc(known, func(j job) bool { return j.isAskedBy(asked) })
		if at >= 0 && x.jobs.Url[0] == '/' {
			path, err = known[at].path, nil // The owner has said that this URL is the status of the job with that id.
		} else if at >= 0 {
			path, err = asked.RequestURI(), nil
		}
	}
	if path, _, _ = strings.Cut(path, "#"); err == nil {
		_, err = x.jobTarget(path)
	}
	if err != nil {
		return job{}, cmp.Or(x.seen.unread, err)
	}
	return job{path: path}, nil
}

// namedPath returns the path and query of the job's status, below the upstream's base URL.
func (x *exchange) namedPath() (path string, err error) {
	where := x.jobs.Url
	if !x.fieldsNameJob() {
		if len(x.seen.jobHeader) != 1 {
			return "", fmt.Errorf("the answer does not have one %s header", where)
		}
		return x.bases.pathAtProxy(x.seen.jobHeader[0], x.hop.target), nil
	}
	return x.pathIn(x.seen.fields, x.hop.target)
}
