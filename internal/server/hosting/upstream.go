package hosting

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// configuredUpstream notices that a service's upstream has been edited in node.json.
//
// The control state has the digest of the one that the service began with. Until it does, which takes cluster
// version 5, a file in the data directory has the first that this node was given.
type configuredUpstream struct {
	service      config.Service
	digest, host string
	// stamped returns the digest in that file.
	stamped func() string
}

func newConfiguredUpstream(dataDir string, service config.Service) *configuredUpstream {
	u := &configuredUpstream{service: service, digest: declared.Digest(service.Upstream)}
	if address, err := url.Parse(service.Upstream); err == nil {
		u.host = address.Hostname()
	}
	u.stamped = sync.OnceValue(func() string { return u.stamp(filepath.Join(dataDir, service.Name+".upstream")) })
	return u
}

// stamp reads the file, or makes it. It returns "" for one that cannot be read, which is no upstream's digest.
func (u *configuredUpstream) stamp(path string) string {
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		stored = []byte(u.digest + "\n")
		err = atomicfile.Write(path, stored, 0o600)
	}
	if err != nil {
		slog.Warn("could not note the service's upstream", "service", u.service.Name, "err", err)
	}
	if digest := strings.TrimSpace(string(stored)); len(digest) == len(u.digest) {
		return digest
	}
	return ""
}

func (u *configuredUpstream) first(state *pb.ControlState) string {
	if noted := control.FindFirstUpstream(state, u.service.Name); noted != "" {
		return noted
	}
	return u.stamped()
}

// isEdited is false until the process has a state.
func (u *configuredUpstream) isEdited(state *pb.ControlState) bool {
	return state != nil && u.service.Upstream != "" && u.first(state) != u.digest
}

func (u *configuredUpstream) describe(state *pb.ControlState) *pb.ConfiguredProxy {
	lists := cmp.Or(u.service.Proxy, &config.Proxy{})
	return &pb.ConfiguredProxy{
		Headers: &pb.ConfiguredHeaders{
			Service: u.service.Name, AllowHeaders: lists.AllowHeaders, VaryingHeaders: lists.VaryingHeaders,
		},
		First:  &pb.FirstUpstream{Service: u.service.Name, Digest: u.first(state)},
		Edited: u.isEdited(state), Host: u.host, HasCredentialFile: u.service.CredentialFile != "",
	}
}
