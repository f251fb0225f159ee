//go:build !unix

package outbound

import "time"

func (c *conn) hasEmptySocket() bool { return c.isSilentFor(time.Millisecond) }
