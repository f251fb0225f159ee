package connlimit

// A connection is in doubt while doubtLimit more of its recent credentials were refused than accepted.
// An edge's connection carries the bad tokens of some callers among the good ones of many, and so stays proven.
const doubtLimit = 32

// Proven reports that the connection's calls may count as those of the roots that they name.
func (c *Conn) Proven() bool { return c == nil || c.known.Load() && c.doubt.Load() < doubtLimit }

// NoteCredential records whether a node has accepted a call's token or key.
func (c *Conn) NoteCredential(accepted bool) {
	if doubt := c.doubt.Load(); accepted && doubt > 0 {
		c.doubt.Add(-1)
	} else if !accepted && doubt < 2*doubtLimit {
		c.doubt.Add(1)
	}
}

// AddWork counts more bytes, or fewer, as HoldWork does. It counts only whole workUnits, which are less than an idle
// connection takes anyway. So the usual call takes no lock, and writes to no memory that connections share.
func (c *Conn) AddWork(bytes int) {
	const workUnit = 8 << 10
	if c == nil {
		return
	}
	after := int(c.callBytes.Add(int64(bytes)))
	if units := after/workUnit - (after-bytes)/workUnit; units != 0 {
		c.calls.Add(units * workUnit)
	}
}
