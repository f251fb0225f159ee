package readloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// Silence returns how long the peer waited, after this end's last bytes had reached it, before it sent its own last.
// The kernel knows that to within its tick, however late this process is.
func (s *Socket) Silence() (silence time.Duration, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ask := func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			between := (time.Duration(info.Last_data_sent) - time.Duration(info.Last_data_recv)) * time.Millisecond
			silence, isKnown = between-time.Duration(info.Min_rtt)*time.Microsecond, true
		}
	}
	if s.loan != nil {
		ask(uintptr(s.loan.fd))
	} else {
		s.control(ask)
	}
	return silence, isKnown
}
