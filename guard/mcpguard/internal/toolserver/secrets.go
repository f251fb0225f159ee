package toolserver

// CheckMasksAll returns why no agent's request may be sent: the reply could quote a secret that is not masked.
// It may wait seconds for the cluster.
func (s *Server) CheckMasksAll() error {
	if s.endpoint == nil {
		return nil
	}
	return s.endpoint.upstream.Keeper.Current().CheckMasksAll()
}
