//go:build !unix

package outbound

import "net"

// hasNothingToRead cannot tell here, so no connection is used twice.
func hasNothingToRead(net.Conn) bool { return false }
