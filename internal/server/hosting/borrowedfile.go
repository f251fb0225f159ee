package hosting

import (
	"cmp"
	"fmt"
	"os"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
)

// checkBorrowedFile lets a service begin to use another's credential file only for hosts that the other could name.
func (s *Set) checkBorrowedFile(h *Hosted, next *apiv1.ProxySettings) error {
	own, file, state := h.upstream.service, next.GetCredentialFile(), s.Cluster.State()
	if file == "" || state == nil {
		return nil
	}
	fileSetFor := func(name string) string { return control.FindSettings(state, name).GetCredentialFile() }
	if file == own.CredentialFile || file == fileSetFor(own.Name) {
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

func isSameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
