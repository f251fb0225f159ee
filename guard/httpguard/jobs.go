package httpguard

import (
	"bytes"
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
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// A 202 starts a job. Its permit stays open with the path of the job's status as its external reference, so any
// proxy of the service can follow it. A path is all that is kept, so the credential goes only to the upstream.

var (
	// jobField is a field of the 202 in a job's URL, and jobTemplate all of such a URL.
	jobField    = regexp.MustCompile(`\{[^{}\s]+\}`)
	jobTemplate = regexp.MustCompile(`^(\{[^{}\s]+\}|/[^{}\s#]*(\{[^{}\s]+\}[^{}\s#]*)+)$`)
)

func checkJobs(jobs *apiv1.Jobs) error {
	if jobs == nil {
		return nil
	}
	if !slices.Contains(locationHeaders, http.CanonicalHeaderKey(jobs.Url)) && !jobTemplate.MatchString(jobs.Url) {
		return fmt.Errorf("--job-url is %.100q; give one of the headers %s, or a path with a field of the 202 "+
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

// jobRef returns the external reference for a 202, or "" if its job cannot be followed.
func (x *exchange) jobRef() string {
	if x.jobs == nil {
		return ""
	}
	path, err := x.findJob()
	if err == nil {
		_, err = x.jobTarget(path)
	}
	if err == nil {
		err = limits.Text("the URL of its status", externalref.Job+path, limits.ExternalRef)
	}
	if err != nil {
		x.log.Warn("a job cannot be followed, so its permit stays open", "attempt", x.attempt, "err", err)
		return ""
	}
	return externalref.Job + path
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
		return "", fmt.Errorf("the 202 does not have one %s header", where)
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

// followJob asks once. Only a 200 with a status that the owner has named as final ends the permit.
func (r *rules) followJob(ctx context.Context, path string) (ident.Outcome, error) {
	target, err := r.jobTarget(path)
	if err != nil {
		return ident.Open, err
	}
	header := http.Header{"Accept": {"application/json"}, "Cache-Control": {"no-cache"}}
	request := &http.Request{Method: http.MethodGet, URL: target, Header: header}
	response, err := r.upstream.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return ident.Open, err
	}
	defer response.Body.Close()
	body, _, err := outbound.ReadAnswer(response.Body)
	if err != nil || response.StatusCode == http.StatusAccepted {
		return ident.Open, err
	}
	if response.StatusCode != http.StatusOK {
		return ident.Open, fmt.Errorf("the job's URL answered %d, which decides nothing", response.StatusCode)
	}
	switch status, err := fieldOf(body, r.jobs.Field); {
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
