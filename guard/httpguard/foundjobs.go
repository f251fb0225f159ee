package httpguard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// A resolver may find a request as soon as its handler has returned, while its job runs on. So a finding proves no more
// about a job than the same answer would have proved on arrival, and a part that the finding lacks proves nothing.

var errNoJobRules = errors.New("the call may have started a job, and the service has no --job flags by which " +
	"to follow it; give them to `rootfence service set`, or settle the permit")

// jobEvidence says what is known of a found request's job.
type jobEvidence int

const (
	jobPossible jobEvidence = iota
	jobStarted
	jobRuledOut
)

// evidenceOfJob judges a finding, whose body has the fields seen, together with what the attempt's holder reported.
func (r *rules) evidenceOfJob(found finding, seen fields, attempt guard.Attempt) jobEvidence {
	reported := strings.HasPrefix(attempt.ExternalRef, startedRef)
	// Where fields name a job, an answer that would do without one is no proof of one.
	onlyPresumed := r.fieldsNameJob() && outcomeWithoutJob(attempt.ExternalRef) != ident.Open
	var possible bool
	switch kind := guard.KindOfStatus(found.Status); {
	case found.NoJob:
	case found.JobURL != "", found.Status == http.StatusAccepted, reported && !onlyPresumed:
		return jobStarted
	case r.jobs == nil:
		possible = attempt.Traits.Outlasts == traits.Job // The flags were withdrawn after the request.
	case r.startedNoJob(attempt):
	case !r.fieldsNameJob():
		possible = r.headerMayNameJob(found.Status, isRead(attempt))
	case found.Status != 0 && (kind == guard.DoubtfulFailure || kind == guard.NoAnswer):
		possible = true // The handler may have queued a job before it failed, and an error's body is no job's status.
	case found.Status == 0, reported, kind == guard.Done && !isRead(attempt):
		possible = r.mayHideJob(seen)
	}
	if possible {
		return jobPossible
	}
	return jobRuledOut
}

// followFound returns the outcome of an attempt that a resolver has not voided. alone is its outcome if no job runs.
func (r *rules) followFound(
	ctx context.Context, found finding, alone ident.Outcome, attempt guard.Attempt, to addressee,
) (ident.Outcome, error) {
	var seen fields
	if r.jobs != nil {
		seen, _ = readFields(strings.NewReader(found.Body), "", r.jobFields())
	}
	evidence := r.evidenceOfJob(found, seen, attempt)
	switch {
	case evidence == jobRuledOut:
		if alone == ident.Committed && !isRead(attempt) && r.showsFailedJob(seen) && !r.startedNoJob(attempt) {
			return ident.Unknown, nil
		}
		return alone, nil
	case r.jobs == nil:
		return ident.Open, fmt.Errorf(`the resolver did not say "noJob": %w`, errNoJobRules)
	}
	path, missing := r.pathIn(seen, r.upstream.URL)
	if found.JobURL != "" {
		path = r.bases.pathAtProxy(found.JobURL, r.upstream.URL)
	} else if missing != nil {
		return ident.Open, fmt.Errorf(`the call may have started a job that cannot be followed: %w; `+
			`have the resolver give "jobUrl" or "noJob", or settle the permit`, missing)
	}
	presumed := evidence == jobPossible
	return r.followJob(ctx, job{path: path, presumed: presumed, done: presumed}, attempt.ID, to)
}

func isRead(attempt guard.Attempt) bool {
	method, _, _ := strings.Cut(attempt.Operation, " ")
	return guard.IsReadMethod(method)
}
