package timing

import (
	"strconv"
	"time"
)

// Header tells a caller where its own call's time went. Only a call that was accepted gets it, and its times are in
// whole tenths of a millisecond, so it shows nothing about the check of a token or a key.
const Header = "Server-Timing"

// AppendEntry appends one entry of that header.
func AppendEntry(to []byte, name string, took time.Duration) []byte {
	const tenth = 100 * time.Microsecond
	tenths := int64((max(took, 0) + tenth/2) / tenth)
	to = strconv.AppendInt(append(append(to, name...), ";dur="...), tenths/10, 10)
	return append(to, '.', byte('0'+tenths%10))
}

// Now returns the time since the process began. It costs half of what time.Now does.
func Now() time.Duration { return time.Since(processStart) }
