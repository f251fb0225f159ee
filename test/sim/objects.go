package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/test/sim/history"
)

// objects is the archive's store. Its faults pass, so that each object keeps a good copy, as each entry does.
type objects struct {
	w    *world
	data map[string][]byte
	// Until faultyUntil, a call meets the fault with that chance.
	fault       string
	chance      float64
	faultyUntil time.Duration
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
	case o.meets("down", "full"):
		return errStore
	case o.meets("lost write"):
		return nil
	case !exists && o.meets("damaged write"):
		o.data[name] = flipped(data, o.w.random.Int())
		o.w.garbled[name] = true
		return nil
	case exists && !o.w.garbled[name] && !bytes.Equal(old, data):
		history.Violate(history.OneLog, "the object %s is replaced with other bytes", name)
	}
	o.data[name] = bytes.Clone(data)
	delete(o.w.garbled, name)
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
	if o.meets("down") {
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
