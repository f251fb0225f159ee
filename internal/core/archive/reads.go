package archive

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// readPatience is how long a call waits for the store. It is within the timeout of the node that asks.
	readPatience = 900 * time.Millisecond
	// A leader has up to maxRunningReads at the store, and maxWaitingReads in all.
	maxRunningReads = 32
	maxWaitingReads = 8192
	// cachedBytes bounds the items that a leader keeps. It keeps up to twice as much, and two items more.
	cachedBytes = 4 << 20
)

var (
	errNoArchive = errors.New("the node that leads has no archive in its node.json")
	errSlow      = errors.New("the store has not answered in time")
	errBusy      = reason.Overloaded.Errorf("too many reads of the archive are waiting; slow down and try again")
)

func failureText(err error) string {
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxFailure)], "")
}

// unavailable leaves out the cause, which may name the store, since agents get this error too.
func unavailable(cause error) error {
	why := "it cannot be read"
	for _, known := range []error{ErrMissing, ErrDamaged, errSlow, errNoArchive} {
		if errors.Is(cause, known) {
			why = known.Error()
		}
	}
	return reason.Unavailable.Errorf("the answer is in the archive, and %s; try again, or have an operator run "+
		"`rootfence archive check`", why)
}

// reads has a leader's reads of the archive.
type reads struct {
	// waiting is oldest first, and its first started have been begun. It also has some that are answered.
	waiting          []*read
	started, running int
	// byKey has those that wait for each item that is being read.
	byKey map[string][]*read
	// The cache has two generations, by key.
	recent, older map[string][]byte
	recentBytes   int
}

type read struct {
	until replica.Instant
	key   string
	work  func(Folder) ([]byte, error)
	// done is nil once it has been called.
	done func([]byte, error)
}

func (r *read) answer(item []byte, err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(item, err)
	}
}

// Fetch does work that reads the archive, off the group's goroutine, and calls done once, perhaps before it returns.
// An error has a reason. The key must determine the item, which must not be changed.
//
// Callers with one key share a read, and a cache. A read goes on when its callers have given up, so however slow
// the store is, one who asks again gets the item in the end.
func (w *Worker) Fetch(key string, work func(Folder) ([]byte, error), done func(item []byte, err error)) {
	switch item, cached := w.reads.cached(key); {
	case cached:
		done(item, nil)
	case w.config == nil:
		done(nil, unavailable(errNoArchive))
	case len(w.reads.waiting) >= maxWaitingReads:
		done(nil, errBusy)
	default:
		w.reads.waiting = append(w.reads.waiting, &read{w.host.Leader.Now() + readPatience, key, work, done})
		w.startReads()
	}
}

func (w *Worker) startReads() {
	for rs := &w.reads; rs.started < len(rs.waiting) && rs.running < maxRunningReads; {
		r := rs.waiting[rs.started]
		rs.started++
		if item, cached := rs.cached(r.key); cached {
			r.answer(item, nil)
		} else if sharing := rs.byKey[r.key]; sharing != nil {
			rs.byKey[r.key] = append(sharing, r)
		} else {
			w.startRead(r)
		}
	}
}

func (w *Worker) startRead(r *read) {
	rs, folder := &w.reads, w.folder
	if rs.byKey == nil {
		rs.byKey = map[string][]*read{}
	}
	rs.byKey[r.key] = []*read{r}
	rs.running++
	var item []byte
	var err error
	w.start(readPoll, func() {
		if item, err = r.work(folder); err != nil {
			item, err = nil, folder.explain(err)
		}
	}, func() {
		sharing := rs.byKey[r.key]
		delete(rs.byKey, r.key)
		if rs.running--; err == nil {
			rs.remember(r.key, item)
		}
		for _, r := range sharing {
			r.answer(item, err)
		}
		w.startReads()
	})
}

// expireReads answers those that have waited too long, and returns when the next one has.
func (w *Worker) expireReads(now replica.Instant) replica.Instant {
	for rs := &w.reads; len(rs.waiting) > 0; {
		first := rs.waiting[0]
		if first.done != nil && now < first.until {
			return first.until
		}
		rs.waiting[0], rs.waiting, rs.started = nil, rs.waiting[1:], max(rs.started-1, 0)
		if sharing := rs.byKey[first.key]; len(sharing) > 1 && sharing[0].done == nil {
			rs.byKey[first.key] = sharing[1:]
		}
		first.answer(nil, unavailable(errSlow))
	}
	return replica.Never
}

// Read is Fetch for an item of a pack.
func (w *Worker) Read(at *pb.Location, done func(item []byte, err error)) {
	w.Fetch(string(at.Digest), func(f Folder) ([]byte, error) { return f.Read(at) }, done)
}

// ReadMessage is Read for an item that is a message.
func (w *Worker) ReadMessage(at *pb.Location, into proto.Message, done func(error)) {
	w.Read(at, func(item []byte, err error) {
		if err != nil {
			done(err)
			return
		}
		w.host.Leader.Offload(replica.Normal, func() {
			if err = proto.Unmarshal(item, into); err != nil {
				err = unavailable(ErrDamaged)
			}
		}, func() { done(err) })
	})
}

// Together is for a Fetch's work. It does n things at once, and returns their errors.
func (w *Worker) Together(n int, do func(i int) error) error {
	failures := make([]error, n)
	if together := w.config.Together; together != nil {
		together(n, func(i int) { failures[i] = do(i) })
	} else {
		for i := range n {
			failures[i] = do(i)
		}
	}
	return errors.Join(failures...)
}

func (rs *reads) cached(key string) (item []byte, found bool) {
	if item, found = rs.recent[key]; !found {
		item, found = rs.older[key]
	}
	return item, found
}

func (rs *reads) remember(key string, item []byte) {
	const overhead = 128
	if rs.recent == nil || rs.recentBytes > cachedBytes {
		rs.older, rs.recent, rs.recentBytes = rs.recent, map[string][]byte{}, 0
	}
	rs.recent[key], rs.recentBytes = item, rs.recentBytes+overhead+len(item)
}

// FindRows is Read for an extent's rows with exactly this carrier and key.
func (w *Worker) FindRows(
	root ident.Root, extent *pb.Extent, carrier ident.Carrier, key []byte, done func([]ledger.Row, error),
) {
	find := func(bucket []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		rows, err := appendRows(nil, root, bucket, func(row *ledger.Row) bool {
			return row.Carrier == carrier && bytes.Equal(row.Key, key)
		})
		if err != nil {
			err = unavailable(err)
		}
		done(rows, err)
	}
	w.Read(extent.Index, func(item []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		switch index, err := decodeIndex(extent.Index, item); {
		case err != nil:
			done(nil, unavailable(err))
		case len(index.buckets) == 0:
			find(index.rows, nil)
		default:
			w.Read(index.buckets[bucketOf(carrier, key, len(index.buckets))], find)
		}
	})
}

// Gather returns a function that must be called n times. It then calls done once, with the first error.
func Gather(n int, done func(error)) func(error) {
	var first error
	if n == 0 {
		done(nil)
	}
	return func(err error) {
		if first == nil {
			first = err
		}
		if n--; n == 0 {
			done(first)
		}
	}
}
