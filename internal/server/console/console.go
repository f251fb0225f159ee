// Package console serves the web console's files.
//
// The files hold no data and need no key: the page asks the API for everything,
// with its user's key or token. The browser is told to run only these scripts, to turn no
// string into markup, and to send requests only to this node and to where a sign-in gets its token.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Path is where an authority node serves the console.
const Path = "/console/"

// policy also forbids submitting a form, so that no failure of a script can put the key into a URL.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types 'none'; connect-src 'self'"

// origin matches the start of a URL, if that can be written in a policy.
var origin = regexp.MustCompile(`^https?://[\w.-]+(:\d+)?/`)

func policyFor(signIns []*apiv1.SignIn) string {
	sources := []string{policy}
	for _, s := range signIns {
		if source := origin.FindString(s.TokenUrl); source != "" {
			sources = append(sources, source)
		}
	}
	return strings.Join(sources, " ")
}

//go:embed static
var embedded embed.FS

// Handler serves the paths under Path.
func Handler(signIns func() []*apiv1.SignIn) http.Handler {
	static, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err)
	}
	files := http.StripPrefix(Path, http.FileServerFS(static))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policyFor(signIns()))
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		// After an upgrade, a cached module must not run beside new ones.
		header.Set("Cache-Control", "no-store")
		files.ServeHTTP(w, r)
	})
}
