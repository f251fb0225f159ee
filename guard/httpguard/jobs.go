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
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/externalref"
)

// The permit of an answer that starts a job stays open with the path of the job's status as its external reference, so
// any proxy of the service can follow it. A path is all that is kept, so the credential goes only to the upstream.

const (
	// startedRef is the reference of a 202 at a service that follows no jobs.
	startedRef = externalref.Started
	// presumedMark begins the private part of a presumed job's reference. Release 0.4.0 would end such a job at a 404.
	// It takes this for a bad escape in the path, and so leaves the job to an upgraded leader.
	presumedMark = "%presumed"
	// oldPresumedMark ends the private part in the references of that release.
	oldPresumedMark = "#presumed"
	// One of these may come after the job's query. Release 0.4.0 takes it for a URL's fragment, and drops it.
	doneMark, redirectedMark = "#done", "#redirected"
	// maxCode is the length of a status that is no word. Batch schedulers give "r" and "R" different meanings.
	maxCode = 2
)

var (
	// jobField is a field of the answer in a job's URL, and jobTemplate all of such a URL.
	jobField    = regexp.MustCompile(`\{[^{}\s]+\}`)
	jobTemplate = regexp.MustCompile(`^(\{[^{}\s]+\}|/[^{}\s#]*(\{[^{}\s]+\}[^{}\s#]*)+)$`)
)

// unfollowed has the references of whole answers whose job, if they started one, cannot be followed. Each is filed
// by the outcome that it has if its call starts no job. Release 0.4.0 takes them for jobs with bad paths.
var unfollowed = map[ident.Outcome]string{
	ident.Committed: externalref.WithPrivate(externalref.UnfollowedJob, doneMark),
	ident.Unknown:   externalref.WithPrivate(externalref.UnfollowedJob, redirectedMark),
}

// outcomeWithoutJob returns what the answer that a permit has had comes to if its call starts no job, or ident.Open.
func outcomeWithoutJob(ref string) ident.Outcome {
	switch started, isJob := jobOf(ref); {
	case isJob && started.done, ref == unfollowed[ident.Committed]:
		return ident.Committed
	case isJob && started.redirected, ref == unfollowed[ident.Unknown]:
		return ident.Unknown
	}
	return ident.Open
}

// job is work that the upstream does after its answer.
type job struct {
	// path leads to its status, below the upstream's base URL. It may have a query.
	path string
	// presumed says that neither a 202 nor a header shows a job, so the answer's id may be that of something else.
	presumed bool
	// done says that the answer was a success, which is all there is to it if its call starts no job.
	done bool
	// redirected says that it was a write's 301, 302 or 304, which alone would end as unknown.
	redirected bool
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
	if j.done {
		private += doneMark
	} else if j.redirected {
		private += redirectedMark
	}
	if j.presumed {
		private = presumedMark + private
	}
	if private == "" {
		return externalref.Job + public
	}
	return externalref.WithPrivate(externalref.Job+public, private)
}

// jobOf returns the job that a permit waits for, if that can be followed.
func jobOf(ref string) (j job, ok bool) {
	public, ok := strings.CutPrefix(externalref.Public(ref), externalref.Job)
	private, presumed := strings.CutPrefix(externalref.Private(ref), presumedMark)
	if !presumed {
		private, presumed = strings.CutSuffix(private, oldPresumedMark)
	}
	private, done := strings.CutSuffix(private, doneMark)
	private, redirected := strings.CutSuffix(private, redirectedMark)
	j = job{path: public + private, presumed: presumed, done: done, redirected: redirected}
	return j, ok && !externalref.IsUnfollowed(ref)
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

// followJob returns the outcome of the job that an attempt waits for, or ident.Open.
func (r *rules) followJob(ctx context.Context, j job, attempt string, to addressee) (ident.Outcome, error) {
	if err := r.checkPoll(j.path, to); err != nil {
		return ident.Open, fmt.Errorf("%w%s", err, j.advice())
	}
	name := j.path + " " + url.Values(to.tenant).Encode()
	outcome, err := r.jobEnds.await(name, attempt, func() (ident.Outcome, error) {
		return r.pollJob(ctx, j, to.tenant.Clone())
	})
	if j.presumed && outcome == ident.Refused {
		return ident.Unknown, nil // That may be another job with the same id.
	}
	return outcome, err
}

// pollJob asks once, with the tenant's headers.
// Only a 200 with a status that the owner has named as final ends a job.
func (r *rules) pollJob(ctx context.Context, j job, header http.Header) (ident.Outcome, error) {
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
	case response.StatusCode != http.StatusOK:
		return ident.Open, fmt.Errorf("the job's URL answered %d, which decides nothing%s",
			response.StatusCode, j.advice())
	}
	// Whatever kept the status from being read, it is missing.
	found, _ := readFields(bytes.NewReader(body), encodingOf(response.Header), []string{r.jobs.Field})
	if _, has := found[r.jobs.Field]; !has {
		return ident.Open, fmt.Errorf("the job's URL did not answer with JSON of up to %d bytes with the field %q%s",
			outbound.MaxAnswer, r.jobs.Field, j.advice())
	}
	return r.outcomeOf(found), nil
}

func (j job) advice() string {
	if j.done {
		return "; if this call starts no job, name it in --job-never"
	}
	return ""
}

// mayHideJob is false for a write's success only if a header would name its job, or it has a final status.
// Missing fields prove nothing, since the agent may have chosen the answer's format and its fields.
// No question can tell a plain resource from a job that is not listed yet, so none is asked.
func (r *rules) mayHideJob(seen fields) bool {
	return r.fieldsNameJob() && r.outcomeOf(seen) == ident.Open
}

// showsFailedJob reports a final status that leaves a write's success in doubt. Even a status of --job-refused does not
// prove that nothing was done, since the write may have cancelled another job, or be about no job at all.
func (r *rules) showsFailedJob(seen fields) bool {
	return r.fieldsNameJob() && slices.Contains([]ident.Outcome{ident.Refused, ident.Unknown}, r.outcomeOf(seen))
}

// fieldsNameJob is false where a header names a job, and where no job is followed.
func (r *rules) fieldsNameJob() bool { return strings.Contains(r.jobs.GetUrl(), "{") }

// startsNoJob reports a call of which the owner has said that.
func (r *rules) startsNoJob(call string) bool { return callpattern.Find(r.jobs.Never, call) != "" }

// startedNoJob is that for a permit, whose operation may have been shortened.
func (r *rules) startedNoJob(attempt guard.Attempt) bool {
	if len(attempt.Operation) <= surelyKept {
		return r.startsNoJob(attempt.Operation)
	}
	start := attempt.Operation[:surelyKept]
	if to, _ := addresseeOf(attempt.VoidScope); to.rest != "" {
		return r.startsNoJob(start + to.rest)
	}
	// Only a pattern that takes any ending can decide now. The cut must not fall inside an escape.
	start, _, _ = strings.Cut(start, "%")
	return slices.ContainsFunc(r.jobs.Never, func(pattern string) bool {
		return strings.HasSuffix(pattern, "*") && callpattern.Matches(pattern, start)
	})
}

// jobFields returns the names of the status's field and of those in the job's URL.
func (r *rules) jobFields() []string {
	names := []string{r.jobs.Field}
	for _, field := range jobField.FindAllString(r.jobs.Url, -1) {
		names = append(names, strings.Trim(field, "{}"))
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// pathIn returns the path and query of the status of the job that an answer's fields name.
func (r *rules) pathIn(found fields, request *url.URL) (path string, err error) {
	where := r.jobs.Url
	if !r.fieldsNameJob() {
		return "", fmt.Errorf("only its %s header could name the job", where)
	}
	path = jobField.ReplaceAllStringFunc(where, func(field string) string {
		value := found[strings.Trim(field, "{}")]
		if value == "" {
			err = errors.Join(err, fmt.Errorf("the answer is not JSON with a value in %s", field))
		}
		if where[0] == '{' {
			return r.bases.pathAtProxy(value, request)
		}
		// This is right in a path and in a query.
		return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
	})
	return path, err
}

// outcomeOf returns the outcome that a job's status stands for, or ident.Open.
// A word that was not named as it is spelt counts in any case, if that leaves no doubt.
func (r *rules) outcomeOf(found fields) ident.Outcome {
	status := found[r.jobs.Field]
	inAnyCase := func(named string) bool { return len(named) > maxCode && strings.EqualFold(named, status) }
	var alike []ident.Outcome
	for outcome, named := range map[ident.Outcome][]string{
		ident.Committed: r.jobs.Committed, ident.Refused: r.jobs.Refused, ident.Unknown: r.jobs.Unknown,
	} {
		if slices.Contains(named, status) {
			return outcome
		} else if slices.ContainsFunc(named, inAnyCase) {
			alike = append(alike, outcome)
		}
	}
	if len(alike) != 1 {
		return ident.Open
	}
	return alike[0]
}
