package relay

import (
	"runtime"
	"sync"
)

// Inbox gives what arrives together to one goroutine. Several such goroutines may run at once, so one that blocks
// holds up nothing that arrives later.
type Inbox[T any] struct {
	couriers *Couriers
	take     func([]T)

	mu             sync.Mutex
	waiting, spare []T
}

// NewInbox returns an empty inbox. Take must not keep the slice.
func NewInbox[T any](couriers *Couriers, take func([]T)) *Inbox[T] {
	return &Inbox[T]{couriers: couriers, take: take}
}

// Post never blocks.
func (i *Inbox[T]) Post(item T) {
	i.mu.Lock()
	i.waiting = append(i.waiting, item)
	first := len(i.waiting) == 1
	i.mu.Unlock()
	if first {
		i.couriers.Go(i)
	}
}

// Run implements Task.
func (i *Inbox[T]) Run() {
	runtime.Gosched() // Whoever has posted often has more.
	i.mu.Lock()
	items := i.waiting
	i.waiting, i.spare = i.spare, nil
	i.mu.Unlock()
	i.take(items)
	clear(items)
	i.mu.Lock()
	i.spare = items[:0]
	i.mu.Unlock()
}
