package archive

import (
	"bytes"
	"errors"
	"strings"
	"time"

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
	// cachedBytes bounds the items that a leader keeps. It keeps up to twice as much.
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
	// byDigest has those that wait for each item that is being read.
	byDigest map[string][]func([]byte, error)
	// The cache has two generations, by digest.
	recent, older map[string][]byte
	recentBytes   int
}

type read struct {
	until replica.Instant
	work  func(Folder) error
	// done is nil once it has been called.
	done func(error)
}

func (r *read) answer(err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(err)
	}
}

// Run does work that reads the archive, off the group's goroutine, and calls done once. After an error, which has
// a reason, the work may still be running, so its results must be left alone. Done may run before Run returns.
func (w *Worker) Run(work func(Folder) error, done func(error)) {
	switch {
	case w.config == nil:
		done(unavailable(errNoArchive))
	case len(w.reads.waiting) >= maxWaitingReads:
		done(errBusy)
	default:
		w.reads.waiting = append(w.reads.waiting, &read{w.host.Leader.Now() + readPatience, work, done})
		w.startReads()
	}
}

func (w *Worker) startReads() {
	rs, folder := &w.reads, w.folder
	for ; rs.started < len(rs.waiting) && rs.running < maxRunningReads; rs.started++ {
		r := rs.waiting[rs.started]
		rs.running++
		var err error
		w.start(readPoll, func() { err = r.work(folder) }, func() {
			rs.running--
			if err != nil {
				err = unavailable(err)
			}
			r.answer(err)
			w.startReads()
		})
	}
}

// expireReads answers those that have waited too long, and returns when the next one has.
func (w *Worker) expireReads(now replica.Instant) replica.Instant {
	for rs := &w.reads; len(rs.waiting) > 0; {
		first := rs.waiting[0]
		if first.done != nil && now < first.until {
			return first.until
		}
		rs.waiting[0], rs.waiting, rs.started = nil, rs.waiting[1:], max(rs.started-1, 0)
		first.answer(unavailable(errSlow))
	}
	return replica.Never
}

// Read is Run for one item, which must not be changed. Callers who want the same item share a read, and a cache.
func (w *Worker) Read(at *pb.Location, done func(item []byte, err error)) {
	rs, digest := &w.reads, string(at.Digest)
	for _, cache := range []map[string][]byte{rs.recent, rs.older} {
		if item, cached := cache[digest]; cached {
			done(item, nil)
			return
		}
	}
	if rs.byDigest == nil {
		rs.byDigest = map[string][]func([]byte, error){}
	}
	others := len(rs.byDigest[digest])
	if others >= maxWaitingReads {
		done(nil, errBusy)
		return
	}
	if rs.byDigest[digest] = append(rs.byDigest[digest], done); others > 0 {
		return
	}
	var fetched []byte
	w.Run(func(f Folder) (err error) {
		fetched, err = f.Read(at)
		return err
	}, func(err error) {
		var item []byte
		if err == nil {
			item = fetched
			rs.remember(digest, item)
		}
		waiting := rs.byDigest[digest]
		delete(rs.byDigest, digest)
		for _, done := range waiting {
			done(item, err)
		}
	})
}

func (rs *reads) remember(digest string, item []byte) {
	const overhead = 128
	if len(item) > cachedBytes {
		return
	}
	if rs.recent == nil || rs.recentBytes > cachedBytes {
		rs.older, rs.recent, rs.recentBytes = rs.recent, map[string][]byte{}, 0
	}
	rs.recent[digest], rs.recentBytes = item, rs.recentBytes+overhead+len(item)
}

// FindRows is Read for an extent's rows of one carrier and key. They include the key's failures and amendment.
func (w *Worker) FindRows(
	root ident.Root, extent *pb.Extent, carrier ident.Carrier, key []byte, done func([]ledger.Row, error),
) {
	find := func(bucket []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		rows, err := appendRows(nil, root, bucket, func(row *ledger.Row) bool {
			return row.Carrier == carrier && bytes.HasPrefix(row.Key, key)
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
