package sinknode

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// upstreamStamp notices that a service's upstream has been edited in node.json, which the cluster cannot see.
// It is a file in the data directory, with a digest of the upstream that the declarations were made for.
type upstreamStamp struct {
	service, path, digest string

	mu       sync.Mutex
	isStored bool
}

func newUpstreamStamp(dataDir, service, upstream string) *upstreamStamp {
	if u, err := url.Parse(upstream); err == nil {
		u.User = nil // A new password is no new upstream.
		upstream = strings.TrimSuffix(u.String(), "/")
	}
	return &upstreamStamp{
		service: service, path: filepath.Join(dataDir, service+".upstream"),
		digest: fmt.Sprintf("%x\n", sha256.Sum256([]byte(upstream))), isStored: upstream == "",
	}
}

// isOutdated reports whether the service has declarations about an earlier upstream of node.json.
func (u *upstreamStamp) isOutdated(cache *control.Cache) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isStored || cache == nil {
		return false
	}
	stored, err := os.ReadFile(u.path)
	if string(stored) != u.digest && !errors.Is(err, fs.ErrNotExist) {
		if declared.Any(declared.At(cache.Map().Declarations(u.service), "")) || !cache.Current() {
			return true
		}
	}
	if string(stored) != u.digest {
		if err := atomicfile.Write(u.path, []byte(u.digest), 0o600); err != nil {
			slog.Warn("could not note the service's upstream", "service", u.service, "err", err)
		}
	}
	u.isStored = true
	return false
}
