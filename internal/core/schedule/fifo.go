package schedule

import (
	"time"
)

type item[T any] struct {
	bucket  uint16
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

// moveHead removes the first item, and appends its work.
func (f *fifo[T]) moveHead(work []T) []T {
	it := f.head()
	work, f.cost = append(work, it.work), f.cost-it.cost
	*it = item[T]{}
	if f.first++; f.len() == 0 {
		f.items, f.first = f.items[:0], 0
	}
	return work
}
