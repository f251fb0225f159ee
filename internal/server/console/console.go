// Package console serves the web console's files.
//
// The files hold no data and need no key: the page asks the API for everything,
// with the key that its user types in. The browser is told to run only these
// scripts, to turn no string into markup, and to send requests only to this node.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where an authority node serves the console.
const Path = "/console/"

// policy also forbids submitting a form, so that no failure of a script can put the key into a URL.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Handler serves the paths under Path.
func Handler() http.Handler {
	static, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err)
	}
	files := http.StripPrefix(Path, http.FileServerFS(static))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		// After an upgrade, a cached module must not run beside new ones.
		header.Set("Cache-Control", "no-store")
		files.ServeHTTP(w, r)
	})
}
