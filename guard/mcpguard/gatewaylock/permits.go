package gatewaylock

import (
	"context"
	"os"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/lockfile"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// holdersSuffix names the note of the prefix that a lock last gave its holders. It only serves a warning.
const holdersSuffix = ".holders"

// OpenPermits are those of a gateway's service at its start. They say which lock is needed, and prove nothing.
type OpenPermits []*apiv1.Permit

// ListOpenPermits fails only if the first page does.
func ListOpenPermits(ctx context.Context, sink *client.Sink) (OpenPermits, error) {
	page, err := sink.ListPermits(ctx, &apiv1.ListPermitsRequest{})
	open := page.GetPermits()
	for page.GetNextPageToken() != "" {
		page, _ = sink.ListPermits(ctx, &apiv1.ListPermitsRequest{PageToken: page.GetNextPageToken()})
		open = append(open, page.GetPermits()...)
	}
	return open, err
}

// lockNeed is what waits for a lock's next holder, from the least to the most.
type lockNeed int

const (
	notNeeded lockNeed = iota
	// neededForTasks means that only that holder can settle a stdio server's task.
	neededForTasks
	// neededAsProof means that nobody has yet told the sink that a permit's holder has stopped.
	neededAsProof
)

func (open OpenPermits) needOf(holderPrefix string) (need lockNeed) {
	for _, p := range open {
		switch _, left := traits.Listed(p); {
		case !strings.HasPrefix(p.Holder, holderPrefix):
		case p.HolderState != ident.HolderStopped:
			return neededAsProof
		case left == traits.Job:
			need = neededForTasks
		}
	}
	return need
}

// neediestFirst sorts lock files, and keeps the order of equals. A file can look crashed with nothing left under it,
// as after a start that failed.
func (open OpenPermits) neediestFirst(paths []string) []string {
	needs := map[string]lockNeed{}
	for _, path := range paths {
		if name, err := lockfile.Name(path); err == nil {
			needs[path] = open.needOf(guard.HolderPrefix(name))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return int(needs[b] - needs[a]) })
	return paths
}

// warnIfChanged tells of permits for which the lock file no longer proves anything, since it may be a copy.
func (f *File) warnIfChanged(open OpenPermits) {
	name, err := lockfile.Name(f.Path)
	if err != nil {
		return
	}
	note, prefix := f.Path+holdersSuffix, guard.HolderPrefix(name)
	last, _ := os.ReadFile(note)
	if len(last) > 0 && string(last) != prefix && open.needOf(string(last)) != notNeeded {
		f.Log.Warn("the lock file may be a copy, so the last gateway's open permits will need a person; "+
			"keep the host's name and the file's device the same, and do not replace the file",
			"file", f.Path)
	}
	_ = os.WriteFile(note, []byte(prefix), 0o600)
}
