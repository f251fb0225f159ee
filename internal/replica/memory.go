package replica

// LimitMemory keeps the entries that the replicas hold to about that many bytes. Zero is no limit.
func (n *Node) LimitMemory(bytes int64) { n.memoryLimit.Store(bytes) }

// SetLowOnMemory has the node's groups refuse new work, as they do when it is low on disk.
func (n *Node) SetLowOnMemory(low bool) { n.lowOnMemory.Store(low) }

func (n *Node) lowOnRoom() bool { return n.writer.lowOnDisk.Load() || n.lowOnMemory.Load() }

// within returns a size, or that part of the memory's limit if this is less.
func (n *Node) within(size, part int) int {
	if limit := n.memoryLimit.Load(); limit > 0 {
		return min(size, int(limit)/part)
	}
	return size
}

// withinShare is within for a size that each replica has.
func (n *Node) withinShare(size, part int) int {
	const least = 1 << 20
	return max(n.within(size, part*len(*n.replicas.Load())), min(size, least))
}
