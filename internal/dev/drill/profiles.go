package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// ownProfile is the name under which the drill profiles itself.
const ownProfile = "drill"

// Profiles says which CPU profiles of timed traffic to save.
type Profiles struct {
	// Dir is where they go. Without it, none is taken.
	Dir string
	// Of has patterns for the names of the nodes and edges, or "drill". Without any, all are profiled.
	Of []string
	// At counts from the start of timed traffic. Without For, they go on until its end.
	At, For workload.Seconds
}

func matches(pattern, name string) bool {
	matched, _ := path.Match(pattern, name) // A malformed pattern matches nothing, which check reports.
	return matched
}

func (p Profiles) wanted(name string) bool {
	return len(p.Of) == 0 || slices.ContainsFunc(p.Of, func(pattern string) bool { return matches(pattern, name) })
}

func (p Profiles) check(file *client.ClusterFile) error {
	names := []string{ownProfile}
	for _, node := range processesOf(file) {
		names = append(names, node.Name)
	}
	for _, pattern := range p.Of {
		if !slices.ContainsFunc(names, func(name string) bool { return matches(pattern, name) }) {
			return fmt.Errorf("--profile-of %q matches nothing; choose from %v", pattern, names)
		}
	}
	return nil
}

func (r *run) saveProfiles(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	save := func(name string, write func(io.Writer) error) {
		if !r.Profiles.wanted(name) {
			return
		}
		saving.Go(func() {
			file, err := os.Create(filepath.Join(r.Profiles.Dir, name+".pprof"))
			if err == nil {
				err = errors.Join(write(file), file.Close())
			}
			if err != nil {
				r.Log.Warn("no profile", "of", name, "error", err)
			}
		})
	}
	r.rec.SleepUntil(ctx, r.rec.Start+r.Profiles.At.Duration())
	left := r.w.Duration - r.Profiles.At
	length := max(min(cmp.Or(r.Profiles.For, left), left).Duration(), time.Second)
	for _, node := range processesOf(r.file) {
		save(node.Name, func(file io.Writer) error {
			ctx, cancel := context.WithTimeout(ctx, length+connectTimeout)
			defer cancel()
			path := fmt.Sprintf("/debug/pprof/profile?seconds=%d", length/time.Second)
			return r.get(ctx, node, path, func(body io.Reader) error {
				_, err := io.Copy(file, body)
				return err
			})
		})
	}
	save(ownProfile, func(file io.Writer) error {
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		r.rec.SleepUntil(ctx, r.rec.Now()+length)
		return nil
	})
}
