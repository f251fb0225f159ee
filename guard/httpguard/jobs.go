package httpguard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// The permit of an answer that starts a job stays open with the path of the job's status as its external reference, so
// any proxy of the service can follow it. A path is all that is kept, so the credential goes only to the upstream.

const (
	// startedRef is the reference of a job that cannot be followed, if its permit keeps the answer.
	startedRef = "202 Accepted"
	// presumedMark ends the private part of a presumed job's reference.
	presumedMark = "#presumed"
)

var (
	// jobField is a field of the answer in a job's URL, and jobTemplate all of such a URL.
	jobField    = regexp.MustCompile(`\{[^{}\s]+\}`)
	jobTemplate = regexp.MustCompile(`^(\{[^{}\s]+\}|/[^{}\s#]*(\{[^{}\s]+\}[^{}\s#]*)+)$`)
)

// job is work that the upstream does after its answer.
type job struct {
	// path leads to its status, below the upstream's base URL. It may have a query.
	path string
	// presumed says that only the answer's fields suggest a job, and it may describe something else that has an id.
	presumed bool
}

// ref keeps the query, which may hold a key, out of the ledger.
func (j job) ref() string {
	public, private := j.path, ""
	if at := strings.IndexAny(j.path, "?;"); at >= 0 {
		public, private = j.path[:at], j.path[at:]
	}
	if j.presumed {
		private += presumedMark
	}
	if private == "" {
		return externalref.Job + public
	}
	return externalref.WithPrivate(externalref.Job+public, private)
}

func jobOf(ref string) (j job, ok bool) {
	j.path, ok = strings.CutPrefix(externalref.Public(ref), externalref.Job)
	private, presumed := strings.CutSuffix(externalref.Private(ref), presumedMark)
	return job{j.path + private, presumed}, ok
}

func checkJobs(jobs *apiv1.Jobs) error {
	if jobs == nil {
		return nil
	}
	if !slices.Contains(locationHeaders, http.CanonicalHeaderKey(jobs.Url)) && !jobTemplate.MatchString(jobs.Url) {
		return fmt.Errorf("--job-url is %.100q; give one of the headers %s, or a path with a field of the answer "+
			"such as /tasks/{id}, or a field that is a URL such as {links.self}",
			jobs.Url, strings.Join(locationHeaders, ", "))
	}
	if jobs.Field == "" || len(jobs.Committed) == 0 {
		return errors.New("following a job needs --job-url, --job-field and --job-committed; give them together")
	}
	statuses := slices.Sorted(slices.Values(slices.Concat(jobs.Committed, jobs.Refused, jobs.Unknown)))
	if statuses[0] == "" || len(statuses) != len(slices.Compact(slices.Clone(statuses))) {
		return errors.New("a job's status is empty or is named twice; give each status one outcome")
	}
	return nil
}

// withJob returns what the answer means, given what the owner has said about jobs.
func (x *exchange) withJob(ctx context.Context, result guard.Result, attempt guard.Attempt) guard.Result {
	if x.jobs == nil {
		return result
	}
	certain := result.Kind == guard.Started || x.hasJobHeader()
	if !certain && (result.Kind != guard.Done || x.call.effect.Read || !x.describesJob()) {
		return result
	}
	if x.call.effect.Read && x.isPoll(ctx, attempt.Carrier) {
		if result.Kind == guard.Started {
			result.Kind = guard.Done // The job's own permit holds the revoke.
		}
		return result
	}
	if result.Kind != guard.Started {
		// What the owner has declared about this status is not about a job.
		result = guard.Result{Kind: guard.Started}
	}
	path, err := x.findJob()
	path, _, _ = strings.Cut(path, "#")
	started := job{path, !certain}
	if err == nil {
		_, err = x.jobTarget(path)
	}
	if err = cmp.Or(err, limits.Text("the URL of its status", started.ref(), limits.ExternalRef)); err != nil {
		x.log.Warn("a job cannot be followed, so its permit stays open", "attempt", x.attempt, "err", err)
		return result
	}
	x.statusPaths.Put(x.place+path, struct{}{})
	result.ExternalRef = started.ref()
	return result
}

// hasJobHeader leaves out a Location that only says where to send the same request.
func (x *exchange) hasJobHeader() bool {
	status := x.answer.status
	movesRequest := status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect ||
		x.call.effect.Read && status/100 == 3
	return len(x.answer.header.Values(x.jobs.Url)) > 0 && (!movesRequest || !strings.EqualFold(x.jobs.Url, "Location"))
}

// describesJob reports an answer that has the fields of a job's URL, and a status that is not final.
// Meilisearch answers so, with 200, when it queues a deletion of tasks.
func (x *exchange) describesJob() bool {
	if !strings.Contains(x.jobs.Url, "{") {
		return false
	}
	if outcome, err := x.outcomeIn(x.answer.body.Head()); err != nil || outcome != ident.Open {
		return false
	}
	_, err := x.findJob()
	return err == nil
}

// isPoll reports whether a read asked for the status of a job that has a permit of its own, or that is over.
func (x *exchange) isPoll(ctx context.Context, carrier ident.Carrier) bool {
	asked := x.relay.r.URL.RequestURI()
	if _, known := x.statusPaths.Get(x.place + asked); known {
		return true
	}
	if outcome, _ := x.outcomeIn(x.answer.body.Head()); outcome != ident.Open && x.answer.status == http.StatusOK {
		return true
	}
	// Another proxy may have passed the job's request. Without the list, the read counts as a job.
	open, _ := x.guard.OpenAttempts(ctx, carrier.Birth.Name())
	found := slices.ContainsFunc(open, func(a guard.Attempt) bool {
		started, isJob := jobOf(a.ExternalRef)
		return isJob && started.isAskedBy(x.relay.r.URL)
	})
	if found {
		x.statusPaths.Put(x.place+asked, struct{}{})
	}
	return found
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

// findJob returns the path and query of the job's status, below the upstream's base URL.
func (x *exchange) findJob() (path string, err error) {
	a, where := x.answer, x.jobs.Url
	if a.withheld != nil {
		return "", a.withheld
	}
	if !strings.Contains(where, "{") {
		// These headers have been made to lead to the proxy.
		if values := a.header.Values(where); len(values) == 1 {
			return values[0], nil
		}
		return "", fmt.Errorf("the answer does not have one %s header", where)
	}
	body, _, err := outbound.ReadAnswer(a.body.Reader())
	if err != nil {
		return "", err
	}
	if where[0] == '{' {
		address, err := fieldOf(body, strings.Trim(where, "{}"))
		return x.bases.pathAtProxy(address, x.call.target), err
	}
	path = jobField.ReplaceAllStringFunc(where, func(field string) string {
		value, missing := fieldOf(body, strings.Trim(field, "{}"))
		err = errors.Join(err, missing)
		// This is right in a path and in a query.
		return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
	})
	return path, err
}

func (r *rules) jobTarget(path string) (*url.URL, error) {
	path, _, _ = strings.Cut(path, "#")
	u, err := url.ParseRequestURI(path)
	if err != nil || !isLocal(path) || u.Path == outsidePath || checkPath(u.Path) != nil {
		return nil, errors.New("its status is not below the upstream's base URL; if it is, set --public-url")
	}
	return below(r.upstream.URL, u)
}

// followJob asks once, with the tenant's headers.
// Only a 200 with a status that the owner has named as final ends a job.
func (r *rules) followJob(ctx context.Context, j job, header http.Header) (ident.Outcome, error) {
	target, err := r.jobTarget(j.path)
	if err != nil {
		return ident.Open, err
	}
	header.Set("Accept", "application/json")
	header.Set("Cache-Control", "no-cache")
	request := &http.Request{Method: http.MethodGet, URL: target, Header: header}
	response, err := r.upstream.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return ident.Open, err
	}
	defer response.Body.Close()
	body, _, err := outbound.ReadAnswer(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusAccepted:
		return ident.Open, err
	case j.presumed && response.StatusCode == http.StatusNotFound:
		return ident.Committed, nil // There is no such job, so the answer meant what its status said.
	case response.StatusCode != http.StatusOK:
		return ident.Open, fmt.Errorf("the job's URL answered %d, which decides nothing", response.StatusCode)
	}
	outcome, err := r.outcomeIn(body)
	if j.presumed && outcome == ident.Refused {
		return ident.Unknown, nil // That may be another job with the same id.
	}
	return outcome, err
}

// outcomeIn returns the outcome that a job's status stands for, or ident.Open.
func (r *rules) outcomeIn(document []byte) (ident.Outcome, error) {
	switch status, err := fieldOf(document, r.jobs.Field); {
	case err != nil:
		return ident.Open, err
	case slices.Contains(r.jobs.Committed, status):
		return ident.Committed, nil
	case slices.Contains(r.jobs.Refused, status):
		return ident.Refused, nil
	case slices.Contains(r.jobs.Unknown, status):
		return ident.Unknown, nil
	}
	return ident.Open, nil
}

// fieldOf returns a string, a number or a boolean of a JSON object, as text. A dot in the name goes into an object.
func fieldOf(document []byte, name string) (string, error) {
	missing := fmt.Errorf("the answer is not JSON of up to %d bytes with a value in %q", outbound.MaxAnswer, name)
	value := json.RawMessage(bytes.TrimPrefix(document, []byte("\ufeff")))
	for key := range strings.SplitSeq(name, ".") {
		var object map[string]json.RawMessage
		if json.Unmarshal(value, &object) != nil || object[key] == nil {
			return "", missing
		}
		value = object[key]
	}
	text := string(value)
	if strings.ContainsAny(text[:1], `{[n`) || text[0] == '"' && (json.Unmarshal(value, &text) != nil || text == "") {
		return "", missing
	}
	return text, nil
}
