package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// objects is the archive's store. Its faults pass, so that each object keeps a good copy, as each entry does.
type objects struct {
	w    *world
	data map[string][]byte
	// changes has all that has happened to the objects, so that the cluster can be lost after any of it.
	changes []change
	// Until faultyUntil, a call meets the fault with that chance.
	fault       string
	chance      float64
	faultyUntil time.Duration
	// A script may have the store refuse to write any name that has refused in it, and most that have slow.
	refused, slow string
	// unlisted has every listing fail.
	unlisted bool
	// unlistedFor, if set, has the listings of that service's folders fail.
	unlistedFor string
}

// change has nil data for an object that the store has forgotten.
type change struct {
	name    string
	data    []byte
	at      time.Duration
	garbled bool
}

func (o *objects) set(name string, data []byte, garbled bool) {
	o.changes, o.w.garbled[name] = append(o.changes, change{name, data, o.w.now, garbled}), garbled
	if o.data[name] = data; data == nil {
		delete(o.data, name)
	}
}

// after returns a store without faults, as it was after that many changes.
func (o *objects) after(changes int) *objects {
	then := &objects{w: o.w, data: map[string][]byte{}}
	for _, c := range o.changes[:changes] {
		if then.data[c.name] = c.data; c.data == nil {
			delete(then.data, c.name)
		}
	}
	return then
}

// forgetNowAndThen loses the batches and points of the last moments, or any one of them. It keeps the packs, since
// those of a root that has left the nodes are its only copy.
func (o *objects) forgetNowAndThen() {
	w := o.w
	for w.sleep(w.between(w.plan.storm/8, w.plan.storm)); w.stormy; w.sleep(w.between(time.Second, w.plan.storm)) {
		since, lost := w.now-w.between(100*time.Millisecond, 2*time.Second), o.changes
		if w.chance(0.5) && len(lost) > 0 {
			since, lost = 0, []change{oneOf(w.random, lost...)}
		}
		for _, c := range lost {
			if c.at >= since && o.data[c.name] != nil && !strings.Contains(c.name, "/packs/") {
				w.note("store: forgot")
				o.set(c.name, nil, false)
			}
		}
	}
}

func (o *objects) forgot(g *topology.Group, batch uint64) bool {
	return slices.ContainsFunc(o.changes, func(c change) bool {
		return c.data == nil && strings.Contains(c.name, "/"+g.Name+"/") &&
			strings.HasSuffix(c.name, fmt.Sprintf("/%011x", batch))
	})
}

// sameButSigner reports that two objects are the same, or the same batch under two keys.
func sameButSigner(a, b []byte) bool {
	split := func(object []byte) (header, content []byte) {
		in, signed := codec.Reader{Rest: object}, &pb.SignedBatch{}
		if proto.Unmarshal(in.Bytes(), signed) != nil || len(signed.Signature) == 0 {
			return nil, object
		}
		return signed.Header, in.Rest
	}
	headerA, contentA := split(a)
	headerB, contentB := split(b)
	return bytes.Equal(a, b) || bytes.Equal(headerA, headerB) && bytes.Equal(contentA, contentB)
}

var errStore = errors.New("the object store failed")

func (o *objects) meets(faults ...string) bool {
	met := o.w.now < o.faultyUntil && o.w.stormy && slices.Contains(faults, o.fault) && o.w.chance(o.chance)
	if met {
		o.w.note("store: " + o.fault)
	}
	return met
}

// injectFaults runs beside the cluster's own faults, until the storm is over.
func (o *objects) injectFaults() {
	for w := o.w; w.stormy; w.sleep(w.between(300*time.Millisecond, 3*time.Second)) {
		o.fault = oneOf(w.random,
			"slow", "down", "full", "lost reply", "lost write", "damaged write", "missing", "damaged")
		o.chance, o.faultyUntil = oneOf(w.random, 0.2, 0.6, 1), w.now+w.faultLength()
	}
}

// start runs a job later, even if its process has died by then: a request that has left may still arrive.
func (o *objects) start(job func()) {
	delay := o.w.between(o.w.plan.latency, 8*o.w.plan.latency)
	if o.meets("slow") {
		delay = o.w.faultLength()
	}
	o.w.after(delay, job)
}

func flipped(data []byte, at int) []byte {
	data = bytes.Clone(data)
	if len(data) > 0 {
		data[at%len(data)] ^= 1
	}
	return data
}

func (o *objects) Put(name string, data []byte) error {
	old, exists := o.data[name]
	switch {
	case o.refused != "" && strings.Contains(name, o.refused),
		o.slow != "" && strings.Contains(name, o.slow+"stream") && o.w.chance(0.5), o.meets("down", "full"):
		return errStore
	case o.meets("lost write"):
		return nil
	case !exists && o.meets("damaged write"):
		o.set(name, flipped(data, o.w.random.Int()), true)
		return nil
	case exists && !o.w.garbled[name] && !sameButSigner(old, data):
		history.Violate(history.OneLog, "the object %s is replaced with other bytes", name)
	}
	o.set(name, bytes.Clone(data), false)
	if o.meets("lost reply") {
		return errStore
	}
	return nil
}

func (o *objects) Create(name string, data []byte) error {
	if old, exists := o.data[name]; exists && !bytes.Equal(old, data) {
		return archive.ErrExists
	}
	return o.Put(name, data)
}

func (o *objects) Get(name string, offset, length int64) ([]byte, error) {
	data, exists := o.data[name]
	if o.meets("down") {
		return nil, errStore
	}
	if !exists || o.meets("missing") {
		return nil, archive.ErrMissing
	}
	data = data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))]
	if o.meets("damaged") {
		return flipped(data, o.w.random.Int()), nil
	}
	return bytes.Clone(data), nil
}

func (o *objects) List(folder string) (names []string, err error) {
	if o.unlisted || o.unlistedFor != "" && strings.Contains(folder, o.unlistedFor) || o.meets("down") {
		return nil, errStore
	}
	for name := range maps.Keys(o.data) {
		if rest, inside := strings.CutPrefix(name, folder+"/"); inside {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
