package hosting

import (
	"cmp"
	"fmt"
	"net/url"
	"os"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
)

// checkBorrowedFile lets a service take another's credential file only to hosts that the other could name.
func (s *Set) checkBorrowedFile(h *Hosted, next *apiv1.ProxySettings) error {
	own, file, state := h.upstream.service, next.GetCredentialFile(), s.Cluster.State()
	if file == "" || state == nil {
		return nil
	}
	fileSetFor := func(name string) string { return control.FindSettings(state, name).GetCredentialFile() }
	present := control.FindSettings(state, own.Name)
	stays := isSameHost(cmp.Or(next.Upstream, own.Upstream), cmp.Or(present.GetUpstream(), own.Upstream)) &&
		isSameHost(cmp.Or(next.Resolver, own.Resolver), cmp.Or(present.GetResolver(), own.Resolver))
	if file == own.CredentialFile || file == present.GetCredentialFile() && stays {
		return nil
	}
	for name, other := range s.All() {
		for _, theirs := range []string{other.upstream.service.CredentialFile, fileSetFor(name)} {
			if name == own.Name || !other.isProxy || !isSameFile(file, theirs) {
				continue
			}
			err := other.CheckSettings(&apiv1.ProxySettings{
				Upstream: cmp.Or(next.Upstream, own.Upstream), Resolver: cmp.Or(next.Resolver, own.Resolver),
				CredentialFile: theirs,
			})
			if err != nil {
				return fmt.Errorf("it is the file of %s: %w", name, err)
			}
		}
	}
	return nil
}

func isSameHost(a, b string) bool {
	first, firstErr := url.Parse(a)
	second, secondErr := url.Parse(b)
	return firstErr == nil && secondErr == nil && first.Hostname() == second.Hostname()
}

func isSameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
