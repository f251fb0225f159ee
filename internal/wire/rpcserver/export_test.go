package rpcserver

// SendAway does what the end of the server's life does, and returns once every connection has been told.
func (s *Server) SendAway() { s.sendAway() }

// LendAfter is how many hot requests, after the first, begin a loan.
const LendAfter = lendAfter
