package httpguard

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
)

// A client follows a 301, 302 or 303 with the headers of its first request, and so with a key that is already used.
// Where it reads the very location that it was given, that request gets a key of its own.

// noteRedirect records where an answer, which may be nil, sends the client.
func (x *exchange) noteRedirect(a *answer) {
	if a == nil || x.call.keyless || a.status < http.StatusMovedPermanently || a.status > http.StatusSeeOther {
		return
	}
	target, _, _ := strings.Cut(a.header.Get("Location"), "#")
	x.redirects.Put(x.call.redirectTo(target), struct{}{})
}

func (x *exchange) followsRedirect(r *http.Request) bool {
	_, given := x.redirects.Get(x.call.redirectTo(r.URL.RequestURI()))
	return given && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

func (c *call) redirectTo(target string) string {
	return c.effect.Token + "\n" + c.effect.Key + "\n" + target
}

// keyAfterRedirect is the same for each retry, which is therefore a replay.
func keyAfterRedirect(key string, digest []byte) string {
	return fmt.Sprintf("redirect-%x", sha256.Sum256(fmt.Appendf(nil, "%s\n%s", key, digest)))
}
