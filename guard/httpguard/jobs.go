package httpguard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

// The permit of an answer that starts a job stays open with the path of the job's status as its external reference, so
// any proxy of the service can follow it. A path is all that is kept, so the credential goes only to the upstream.

const (
	// startedRef is the reference of a 202 at a service that follows no jobs, if its permit keeps the answer.
	startedRef = "202 Accepted"
	// presumedMark ends the private part of a presumed job's reference.
	presumedMark = "#presumed"
)

var (
	// jobField is a field of the answer in a job's URL, and jobTemplate all of such a URL.
	jobField    = regexp.MustCompile(`\{[^{}\s]+\}`)
	jobTemplate = regexp.MustCompile(`^(\{[^{}\s]+\}|/[^{}\s#]*(\{[^{}\s]+\}[^{}\s#]*)+)$`)
	// noSuchID are the statuses with which APIs turn away an id that is no job's.
	noSuchID = []int{http.StatusNotFound, http.StatusBadRequest, http.StatusUnprocessableEntity}
)

// job is work that the upstream does after its answer.
type job struct {
	// path leads to its status, below the upstream's base URL. It may have a query.
	path string
	// presumed says that only the answer's fields suggest a job, and it may describe something else that has an id.
	presumed bool
	// bare says that the answer had no field for a status either, like that of a plain resource.
	// It counts only for the first question: a later error says nothing about a job that may be running.
	bare bool
}

// ref keeps the query, which may hold a key, out of the ledger. So it does with a path that quotes the credential.
func (j job) ref(credential *outbound.Credential) string {
	public, private := j.path, ""
	if at := strings.IndexAny(j.path, "?;"); at >= 0 {
		public, private = j.path[:at], j.path[at:]
	}
	if masked := []byte(public); credential.MaskSecrets(masked) != nil || string(masked) != public {
		public, private = "/", j.path[1:]
	}
	if j.presumed {
		private += presumedMark
	}
	if private == "" {
		return externalref.Job + public
	}
	return externalref.WithPrivate(externalref.Job+public, private)
}

// jobOf returns the job that a permit waits for, if that can be followed.
func jobOf(ref string) (j job, ok bool) {
	public, ok := strings.CutPrefix(externalref.Public(ref), externalref.Job)
	private, presumed := strings.CutSuffix(externalref.Private(ref), presumedMark)
	return job{path: public + private, presumed: presumed}, ok && ref != externalref.UnfollowedJob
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
	case j.bare && slices.Contains(noSuchID, response.StatusCode):
		return ident.Committed, nil // Nothing but an id suggested a job, and there is none.
	case response.StatusCode != http.StatusOK:
		return ident.Open, fmt.Errorf("the job's URL answered %d, which decides nothing", response.StatusCode)
	}
	found, err := readFields(bytes.NewReader(body), encodingOf(response.Header), []string{r.jobs.Field})
	if _, has := found[r.jobs.Field]; !has && (err != nil || !j.bare) {
		return ident.Open, fmt.Errorf("the job's URL did not answer with JSON of up to %d bytes that has the field %q",
			outbound.MaxAnswer, r.jobs.Field)
	}
	outcome := r.outcomeOf(found)
	if j.presumed && outcome == ident.Refused {
		return ident.Unknown, nil // That may be another job with the same id.
	}
	return outcome, nil
}

// outcomeOf returns the outcome that a job's status stands for, or ident.Open.
func (r *rules) outcomeOf(found fields) ident.Outcome {
	switch status := found[r.jobs.Field]; {
	case slices.Contains(r.jobs.Committed, status):
		return ident.Committed
	case slices.Contains(r.jobs.Refused, status):
		return ident.Refused
	case slices.Contains(r.jobs.Unknown, status):
		return ident.Unknown
	}
	return ident.Open
}
