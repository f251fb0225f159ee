package toolserver

import (
	"bytes"
	"cmp"
	"reflect"
	"time"
)

// recheckWait is how long a confirmed Offer waits for news of secrets, which it can do without.
const recheckWait = 200 * time.Millisecond

// CheckMasksAll returns why no agent's request may be sent: the reply could quote a secret that is not masked.
// It may wait seconds for the cluster.
func (s *Server) CheckMasksAll() error {
	if s.endpoint == nil {
		return nil
	}
	return s.endpoint.upstream.Keeper.Current().CheckMasksAll()
}

// MaskAgain returns a part of an Offer as an agent may have it now. The Offer is masked only by the secrets that the
// gateway knew at its handshake, when it may have lacked some. It can quote none that was first sent later,
// so one confirmation by the cluster is enough for it.
func (s *Server) MaskAgain(offer *Offer, part []byte) ([]byte, error) {
	if s.endpoint == nil {
		return part, nil
	}
	// Any wait for the cluster comes before the copy, since a list of tools may be large, and anybody may ask for it.
	upstream := s.endpoint.upstream
	var err error
	if s.confirmed.Load() == offer {
		select {
		case <-s.recheck(offer):
		case <-time.After(recheckWait):
		}
		err = upstream.Keeper.Problem()
	} else {
		err = s.confirm(offer)
	}
	if err != nil {
		return nil, err
	}
	masked := bytes.Clone(part)
	if err := upstream.MaskKnown(masked); err != nil || !bytes.Equal(masked, part) {
		return masked, err
	}
	return part, nil
}

// confirm returns nil once the gateway knows every secret that the offer could quote.
func (s *Server) confirm(offer *Offer) error {
	err := cmp.Or(s.CheckMasksAll(), s.endpoint.upstream.MaskSecrets(nil))
	if err == nil && offer == s.Offer() {
		s.confirmed.Store(offer)
	}
	return err
}

// recheck is confirm in the background, one at a time. It returns a channel that is closed at its end.
func (s *Server) recheck(offer *Offer) <-chan struct{} {
	for done := make(chan struct{}); ; {
		if running := s.rechecking.Load(); running != nil {
			return *running
		}
		if s.rechecking.CompareAndSwap(nil, &done) {
			go func() {
				_ = s.confirm(offer)
				s.rechecking.Store(nil)
				close(done)
			}()
			return done
		}
	}
}

// setOffer keeps the present one, and so its confirmation, if nothing has changed.
func (s *Server) setOffer(offer *Offer) {
	if !reflect.DeepEqual(offer, s.Offer()) {
		s.offer.Store(offer)
	}
}
