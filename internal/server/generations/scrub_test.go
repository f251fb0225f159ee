package generations

import (
	"context"
	"errors"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// slowArchive takes a save's interval for each pack and batch, so that the cursor is saved after each.
type slowArchive struct {
	archive.Store
	mu sync.Mutex
	// read has the packs and batches that were read whole. fault returns the error of a read.
	read  []string
	fault func(name string) error
}

func (s *slowArchive) Get(name string, offset, length int64) ([]byte, error) {
	if length == archive.MaxObject && !strings.HasSuffix(name, ".json") {
		time.Sleep(saveInterval)
		s.mu.Lock()
		s.read = append(s.read, name)
		s.mu.Unlock()
	}
	if err := s.fault(name); err != nil {
		return nil, err
	}
	return s.Store.Get(name, offset, length)
}

// termOfOffice is a record whose node stops as soon as until accepts what it has saved.
type termOfOffice struct {
	state *pb.Scrub
	until func(*pb.Scrub) bool
	end   func()
}

func (*termOfOffice) Leads() bool { return true }

func (r *termOfOffice) Load(context.Context) (*pb.Scrub, error) { return proto.CloneOf(r.state), nil }

func (r *termOfOffice) Save(_ context.Context, next *pb.Scrub) error {
	if r.state = next; r.until(next) {
		r.end()
	}
	return nil
}

// scrubbing runs a test on a real archive. Each call of lead is another node's time as the leader, of a day at most.
func scrubbing(t *testing.T, test func(t *testing.T, store *slowArchive, lead func(func(*pb.Scrub) bool) *pb.Scrub)) {
	dir := t.TempDir()
	must.Do(t, exec.Command("tar", "-xzf", "../../cli/testdata/archive-0.4.0.tar.gz", "-C", dir).Run())
	trust := must.Get(certificate.ReadTrust(dir + "/trust.json"))
	synctest.Test(t, func(t *testing.T) {
		store := &slowArchive{Store: must.Get(objectstore.Open(t.Context(), dir+"/archive"))}
		store.fault = func(string) error { return nil }
		layout := must.Get(topology.New(must.Get(folder{store, 1}.newestPoint()).Map))
		node := &config.Node{Map: layout, Keys: &config.Keys{Trust: trust}}
		node.Archive = &config.Archive{}
		record := &termOfOffice{state: &pb.Scrub{}}
		test(t, store, func(until func(*pb.Scrub) bool) *pb.Scrub {
			ctx, end := context.WithTimeout(t.Context(), 24*time.Hour)
			defer end()
			record.until, record.end = until, end
			(&Keeper{node: node, folder: folder{store, 1}}).scrub(ctx, store, record, slog.New(slog.DiscardHandler))
			return record.state
		})
	})
}

func passes(n uint64) func(*pb.Scrub) bool { return func(s *pb.Scrub) bool { return s.Passes >= n } }

func TestAPassReadsEachObjectOnceHoweverOftenTheLeaderChanges(t *testing.T) {
	scrubbing(t, func(t *testing.T, store *slowArchive, lead func(func(*pb.Scrub) bool) *pb.Scrub) {
		state := lead(passes(1))
		whole := store.read
		for _, kind := range []string{"/packs/", "/stream/"} {
			if !strings.Contains(strings.Join(whole, " "), kind) || len(state.Findings) > 0 {
				t.Fatalf("a pass read %q, and found %v", whole, state.Findings)
			}
		}
		store.read = nil
		for terms := 0; state.Passes < 2 && terms <= 2*len(whole); terms++ {
			state = lead(func(*pb.Scrub) bool { return true })
		}
		if !slices.Equal(store.read, whole) {
			t.Errorf("one leader read\n%q\nand many read\n%q", whole, store.read)
		}
	})
}

func TestEachObjectThatFailsIsAFindingUntilItIsMended(t *testing.T) {
	scrubbing(t, func(t *testing.T, store *slowArchive, lead func(func(*pb.Scrub) bool) *pb.Scrub) {
		state := lead(passes(1))
		for i, object := range slices.Clone(store.read) {
			failure := []error{archive.ErrMissing, errors.New("input/output error")}[i%2]
			store.fault = func(name string) error {
				if name == object {
					return errors.Join(errors.New(name), failure)
				}
				return nil
			}
			state = lead(passes(state.Passes + 1))
			if len(state.Findings) != 1 || !strings.Contains(state.Findings[0].Problem, object) {
				t.Fatalf("with %s failing, the findings are %v", object, state.Findings)
			}
			store.fault = func(string) error { return nil }
			if state = lead(func(*pb.Scrub) bool { return true }); len(state.Findings) > 0 {
				t.Fatalf("with %s mended, the next save has %v", object, state.Findings)
			}
			state = lead(passes(state.Passes + 1))
		}
	})
}

func TestAStoreThatGoesAwayDuringAPassIsNoFinding(t *testing.T) {
	scrubbing(t, func(t *testing.T, store *slowArchive, lead func(func(*pb.Scrub) bool) *pb.Scrub) {
		var back time.Time
		store.fault = func(string) error {
			store.mu.Lock()
			defer store.mu.Unlock()
			if back.IsZero() && len(store.read) == 2 {
				back = time.Now().Add(10 * time.Minute)
			}
			if time.Now().Before(back) {
				return archive.ErrMissing // As from a directory that is not mounted.
			}
			return nil
		}
		state := lead(func(s *pb.Scrub) bool { return s.Passes > 0 || len(s.Findings) > 0 })
		if state.Passes != 1 || len(state.Findings) > 0 || back.IsZero() {
			t.Errorf("the record is %v", state)
		}
	})
}
