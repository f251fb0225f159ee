package connlimit

import (
	"cmp"
	"iter"
	"slices"
)

// freedAtOnce is the part of a limit on bytes that one round of evictions frees.
const freedAtOnce = 128

// The functions in this file choose the connection to close. They need the pool's lock, and a class that is not empty.

func (o *owner) all() iter.Seq[*Conn] {
	return func(yield func(*Conn) bool) {
		for e := o.conns.Front(); e != nil && yield(e.Value.(*Conn)); {
			e = e.Next()
		}
	}
}

func (o *owner) shareOfConnections() int64 { return o.share(int64(o.conns.Len())) }

func (o *owner) shareOfBytes() int64 { return o.share(o.pace.held.Load()) }

// greatest returns the owner with the highest measure.
func (c *class) greatest(measure func(*owner) int64) (found *owner) {
	var highest int64
	for _, o := range c.owners {
		if m := measure(o); found == nil || m > highest {
			found, highest = o, m
		}
	}
	return found
}

func (c *class) mostConnected() *owner { return c.greatest((*owner).shareOfConnections) }

// longestSilent looks at every owner that ties for the most connections, since often each has just one.
func (c *class) longestSilent() (found *Conn) {
	most := c.mostConnected().shareOfConnections()
	for _, o := range c.owners {
		if o.shareOfConnections() < most {
			continue
		}
		for conn := range o.all() {
			if found == nil || conn.heardAt.Load() < found.heardAt.Load() {
				found = conn
			}
		}
	}
	return found
}

// costliest returns connections of the owner with the most bytes, by the product of their bytes and the time that
// they have had any. By bytes alone, many small stalled messages would push out one large one that is moving.
// It returns enough to free a small part of the limit, so that thousands of connections are not ranked for each one.
func (c *class) costliest(now int64) (found []*Conn) {
	type ranked struct {
		conn *Conn
		cost float64
	}
	var all []ranked
	for conn := range c.greatest((*owner).shareOfBytes).all() {
		all = append(all, ranked{conn, float64(conn.bytes.Load()) * float64(max(1, now-conn.holdingSince.Load()))})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(b.cost, a.cost) })
	var freed int64
	for _, next := range all {
		if len(found) > 0 && (freed >= c.byteLimit/freedAtOnce || next.cost == 0) {
			break
		}
		found, freed = append(found, next.conn), freed+next.conn.bytes.Load()
	}
	return found
}
