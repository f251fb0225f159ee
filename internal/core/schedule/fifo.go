package schedule

import (
	"time"

	"github.com/rootfence/rootfence/ident"
)

type item[T any] struct {
	root    ident.Root
	cost    int
	arrived time.Duration
	work    T
}

// fifo is a queue of items, with their total cost.
type fifo[T any] struct {
	items []item[T]
	// first is the number of items that were popped, and are still in the slice.
	first int
	cost  int
}

func (f *fifo[T]) len() int { return len(f.items) - f.first }

func (f *fifo[T]) head() *item[T] { return &f.items[f.first] }

func (f *fifo[T]) push(it item[T]) {
	if len(f.items) == cap(f.items) && f.first > len(f.items)/2 {
		kept := copy(f.items, f.items[f.first:])
		clear(f.items[kept:])
		f.items, f.first = f.items[:kept], 0
	}
	f.items, f.cost = append(f.items, it), f.cost+it.cost
}

func (f *fifo[T]) pop() item[T] {
	it := *f.head()
	*f.head() = item[T]{}
	f.first, f.cost = f.first+1, f.cost-it.cost
	if f.len() == 0 {
		f.items, f.first = f.items[:0], 0
	}
	return it
}
