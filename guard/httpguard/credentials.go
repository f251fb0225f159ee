package httpguard

import (
	"net/http"
	"regexp"
)

// staleS3Token finds the errors that S3 gives a session token or a region with 400.
var staleS3Token = regexp.MustCompile(
	`<Code>(ExpiredToken|InvalidToken|TokenRefreshRequired|AuthorizationHeaderMalformed)</Code>`)

// refusesCredential reports S3's forms of a 401, which is about the proxy's credential.
// It must not become its key's lasting answer, since the request may succeed once the credential is mended.
func (x *exchange) refusesCredential(status int) bool {
	return x.secrets.Signs() &&
		(status == http.StatusForbidden || status == http.StatusBadRequest && staleS3Token.Match(x.seen.head))
}
