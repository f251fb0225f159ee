package httpguard

import (
	"net/url"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/test/must"
)

// Release 0.4.0 ends a presumed job at a 404, and takes any other job's word that it was refused.
func TestRelease040CanFollowOnlyACertainJob(t *testing.T) {
	credential := must.Get(outbound.NewWith("http://api.example", &outbound.Secrets{}, nil)).Credential
	for _, path := range []string{"/jobs/7", "/jobs?id=7", "/jobs/7;v=1", "/jobs/a%20b?x=%25"} {
		for _, j := range []job{
			{path: path}, {path: path, done: true}, {path: path, redirected: true}, {path: path, presumed: true},
			{path: path, presumed: true, done: true}, {path: path, presumed: true, redirected: true},
		} {
			ref := j.ref(credential)
			if got, ok := jobOf(ref); !ok || got != j {
				t.Errorf("%+v came back as %+v", j, got)
			}
			asked := strings.TrimPrefix(externalref.Public(ref), externalref.Job) + externalref.Private(ref)
			asked, _, _ = strings.Cut(asked, "#")
			if _, err := url.ParseRequestURI(asked); (err != nil) != j.presumed {
				t.Errorf("for %+v it would ask for %q: %v", j, asked, err)
			}
		}
	}
	if got, _ := jobOf("202 Accepted: /jobs private:?id=7#presumed"); got != (job{"/jobs?id=7", true, false, false}) {
		t.Errorf("its own reference came back as %+v", got)
	}
}
