package httpguard

import (
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/token"
)

// noCalls stands for a carrier's scope that is too long for its permit to keep.
const noCalls token.Caveats = "allow\n"

var errPollForbidden = errors.New("the job's URL is outside its carrier's scope or the service's --allow, so it is " +
	"not polled; if the API's jobs are there, name them in --job-allow, and otherwise settle the permit")

// checkPoll refuses a poll that the agent could not have sent itself, unless the owner has named its path.
// An agent can often choose the URL that an answer names, and a poll carries the upstream's credential.
func (r *rules) checkPoll(path string, to addressee) error {
	if strings.HasPrefix(r.jobs.Url, "/") && r.fitsTemplate(path) {
		return nil
	}
	path, _, _ = strings.Cut(path, "#")
	asked, err := url.ParseRequestURI(path)
	if err != nil {
		return errPath
	}
	call := operationOf(http.MethodGet, asked)
	agentMay := to.scope.Check(call) == nil && (len(to.allowed) == 0 || callpattern.Find(to.allowed, call) != "")
	if !agentMay && callpattern.Find(r.jobs.Allow, call) == "" {
		return errPollForbidden
	}
	return r.checkNamedQuery(asked.RawQuery)
}

// fitsTemplate reports whether the path is the owner's --job-url with an escaped value in place of each field.
func (r *rules) fitsTemplate(path string) bool {
	literals := jobField.Split(r.jobs.Url, -1)
	for i := range literals {
		literals[i] = regexp.QuoteMeta(literals[i])
	}
	fits, _ := regexp.MatchString("^"+strings.Join(literals, `[\w.~%-]+`)+"$", path)
	return fits
}

// checkNamedQuery checks the query of a URL that the API has named, as it would an agent's own.
func (r *rules) checkNamedQuery(query string) error {
	if err := r.parameters.checkQuery(query); err != nil || !r.secrets.Signs() {
		return err
	}
	return checkS3Query(query)
}
