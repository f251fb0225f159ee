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
	// coming says that a goroutine has been started for what is waiting.
	coming bool
}

// NewInbox returns an empty inbox. Take must not keep the slice.
func NewInbox[T any](couriers *Couriers, take func([]T)) *Inbox[T] {
	return &Inbox[T]{couriers: couriers, take: take}
}

// Post never blocks.
func (i *Inbox[T]) Post(item T) {
	i.mu.Lock()
	coming := i.coming
	i.waiting, i.coming = append(i.waiting, item), true
	i.mu.Unlock()
	if !coming {
		i.couriers.Go(i)
	}
}

// Keep is Post without a goroutine. If it reports that the item is the first, its caller must see to a Take or a Run.
func (i *Inbox[T]) Keep(item T) (first bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.waiting = append(i.waiting, item)
	return len(i.waiting) == 1
}

// Run implements Task.
func (i *Inbox[T]) Run() {
	runtime.Gosched() // Whoever has posted often has more.
	i.Take(i.take)
}

// Take gives what is waiting to another function than the inbox's own.
func (i *Inbox[T]) Take(take func([]T)) {
	i.mu.Lock()
	items := i.waiting
	i.waiting, i.spare, i.coming = i.spare, nil, false
	i.mu.Unlock()
	take(items)
	clear(items)
	i.mu.Lock()
	i.spare = items[:0]
	i.mu.Unlock()
}
