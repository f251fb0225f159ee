package connlimit

// largeReplies is how many replies of any size fit in the known callers' bytes.
const largeReplies = 4

// ExpectReply says that the next bytes to be added are one reply of that size. For a known caller, they count as at
// most a part of the limit. The reply is in memory already, and no retry would make it smaller, so closing its
// connection would only keep the caller from ever getting it.
func (h *Hold) ExpectReply(size int) {
	if h == nil {
		return
	}
	c := h.conn
	if excess := int64(size) - c.pool.limits.KnownBytes/largeReplies; excess > 0 && c.known.Load() {
		c.mu.Lock()
		defer c.mu.Unlock()
		h.excusable = excess
	}
}

// HoldReply starts to count a whole reply.
func (c *Conn) HoldReply(size int) *Hold {
	h := c.Hold(0)
	h.ExpectReply(size)
	h.Add(size)
	return h
}

// ExpectReply is that of a Hold, for the next bytes that are written after QueueWrites.
func (c *Conn) ExpectReply(size int) {
	if q := c.sending.Load(); q != nil {
		q.memory.ExpectReply(size)
	}
}

// counted returns the part of a change in bytes that the pool counts. Excused bytes are the first to go, so that a
// reply keeps its place until nearly all of it is sent. It needs the connection's lock.
func (h *Hold) counted(change int64) int64 {
	excused := max(change, -h.excused)
	if change > 0 {
		excused = min(change, h.excusable)
		h.excusable -= excused
	}
	h.excused += excused
	return change - excused
}
