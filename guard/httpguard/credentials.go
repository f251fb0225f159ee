package httpguard

import (
	"net/http"
	"regexp"
)

// staleS3Token finds the errors that S3 gives a session token or a region with 400.
var staleS3Token = regexp.MustCompile(
	`<Code>(ExpiredToken|InvalidToken|TokenRefreshRequired|AuthorizationHeaderMalformed)</Code>`)

// current returns the rules for the present settings and credential.
func (l *liveRules) current() (*rules, error) {
	r, err := l.bySettings()
	if err != nil || r.secrets == l.keeper.Current() {
		return r, err
	}
	l.building.Lock()
	defer l.building.Unlock()
	next := *l.last.Load()
	if next.rules != nil && next.rules.secrets == r.secrets {
		renewed, err := newRules(l.config, next.settings, l.keeper)
		if err != nil {
			l.complaints.Do(func() {
				l.config.Log.Error("the changed credential cannot be used, so the last stays in force",
					"service", l.config.Service, "err", err)
			})
			return next.rules, nil
		}
		next.rules = renewed
		l.last.Store(&next)
	}
	if next.rules == nil {
		return nil, errUnusable
	}
	return next.rules, nil
}

// refusesCredential reports an answer that is about the proxy's credential. It must not become its key's
// lasting answer, since the same request may succeed once the owner has mended the credential.
func (x *exchange) refusesCredential(status int) bool {
	if status == http.StatusUnauthorized || status == http.StatusProxyAuthRequired {
		return true
	}
	return x.secrets.Signs() &&
		(status == http.StatusForbidden || status == http.StatusBadRequest && staleS3Token.Match(x.answer.body.Head()))
}
