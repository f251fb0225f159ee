package replica

// Reserver is a Machine with work that it cannot refuse, however little space is left.
// Its node counts as low on disk while it could not store that work.
type Reserver interface {
	// Reserve returns the bytes that such work could come to. It is called often.
	Reserve() int64
}

// updateReserve keeps this replica's part of the node's reserve up to date.
func (r *replica) updateReserve() {
	if machine, ok := r.machine.(Reserver); ok {
		r.setReserve(machine.Reserve())
	}
}

func (r *replica) setReserve(size int64) {
	if size != r.reserved {
		r.node.reservedBytes.Add(size - r.reserved)
		r.reserved = size
	}
}

// ReserveBytes returns the free space under which the node is low on disk. It is safe for concurrent use.
func (n *Node) ReserveBytes() int64 { return n.config.Tuning.ReserveBytes + n.reservedBytes.Load() }

// Room returns what is free beyond the reserve. It is safe for concurrent use.
func (n *Node) Room() int64 { return n.writer.free.Load() - n.ReserveBytes() }

// nearReserve reports that less than half the fixed reserve is free beyond the whole one.
func (n *Node) nearReserve() bool { return n.Room() < n.config.Tuning.ReserveBytes/2 }
