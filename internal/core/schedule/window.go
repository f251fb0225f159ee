package schedule

// Window is the work that the schedulers of one log have in entries that are not yet applied. A fence, and the work
// of a quiet service, wait behind all of it. So the entries shrink as it fills, and however many services are
// flooded, it holds little more than one of them could put there. Nobody is ever left without room.
type Window struct{ cost int }

// leastEntryCost is the room for an entry in a window that is full.
const leastEntryCost = entryCost / 16

// room returns the cost at which the next entry is full.
func (w *Window) room() int {
	free := (maxInFlight+1)*entryCost - w.cost
	return max(leastEntryCost, min(free/2, entryCost))
}

// Share has the scheduler use a window that others use too. It must come before any work.
func (s *Scheduler[T]) Share(window *Window) { s.window = window }
