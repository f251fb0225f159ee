package toolserver

import (
	"bytes"
	"cmp"
)

// CheckMasksAll returns why no agent's request may be sent: the reply could quote a secret that is not masked.
// It may wait seconds for the cluster.
func (s *Server) CheckMasksAll() error {
	if s.endpoint == nil {
		return nil
	}
	return s.endpoint.upstream.Keeper.Current().CheckMasksAll()
}

// MaskAgain returns a part of the Offer as an agent may have it now. The Offer is masked only by the secrets that the
// gateway knew at its handshake, when it may have lacked some.
func (s *Server) MaskAgain(part []byte) ([]byte, error) {
	if s.endpoint == nil {
		return part, nil
	}
	// Any wait for the cluster comes before the copy, since a list of tools may be large, and anybody may ask for it.
	upstream := s.endpoint.upstream
	if err := cmp.Or(s.CheckMasksAll(), upstream.MaskSecrets(nil)); err != nil {
		return nil, err
	}
	masked := bytes.Clone(part)
	if err := upstream.MaskSecrets(masked); err != nil || !bytes.Equal(masked, part) {
		return masked, err
	}
	return part, nil
}
