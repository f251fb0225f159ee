package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"
)

// rotation is one change of the token, signing and TLS keys, as docs/operating.md has it.
type rotation struct {
	// done is closed once every old key is retired.
	done chan struct{}
	// oldIdentity is a node's certificate from the first CA.
	oldIdentity tls.Certificate

	mu    sync.Mutex
	steps int32
	times rotationRecord
}

// rotationRecord has never for what has not happened.
type rotationRecord struct {
	// useSent and retireSent are the starts of those steps for tokens, and retired the end of the second.
	useSent, retireSent, retired instant
	// oldSigners has the ids of the first signing keys.
	oldSigners []string
	// finished is when all three kinds were retired.
	finished instant
}

var noRotation = rotationRecord{useSent: never, retireSent: never, retired: never, finished: never}

func (r *rotation) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rotation) record() rotationRecord {
	times := noRotation
	if r != nil {
		r.locked(func() { times = r.times })
	}
	return times
}

func (r *rotation) await() {
	if r != nil {
		<-r.done
	}
}

func (r *rotation) stepsTaken() (steps int32) {
	if r != nil {
		r.locked(func() { steps = r.steps })
	}
	return steps
}

// mayRefuse reports whether a token that was made after one time may be refused at another.
func (r rotationRecord) mayRefuse(madeAfter, at instant) bool {
	return madeAfter < r.retired && at > r.retireSent
}

// newKeys restarts a tier's nodes in turn, which each tier does after each step.
var newKeys = faultKind{name: "a rolling restart with new keys", strike: func(b *blow) error {
	for _, b.victim = range b.tier.members() {
		restart := b.restart
		if !b.random.oneIn(4) {
			restart = func() error { return b.down(0, b.victim) }
		}
		if err := restart(); err != nil {
			return err
		}
		b.awaitReady(b.ctx, b.tier.members())
	}
	return nil
}}

// rotate repeats each step until the cluster takes it, which is when every node runs with the last one's keys.
func (s *site) rotate(ctx context.Context) error {
	r := s.rotation
	if r == nil {
		return nil
	}
	defer close(r.done)
	var first trust
	if err := readJSON(s.cluster.File.TrustFile, &first); err != nil {
		return err
	}
	var err error
	if r.oldIdentity, err = s.readIdentity(); err != nil {
		return err
	}
	// The three add steps share one restart, and every other step has its own.
	for _, step := range []string{"add", "use", "retire"} {
		for _, kind := range []string{"token", "signing", "tls"} {
			began := now()
			if kind == "token" && step == "use" {
				r.locked(func() { r.times.useSent = began })
			} else if kind == "token" && step == "retire" {
				r.locked(func() { r.times.retireSent = began })
			}
			s.persist(ctx, "rotate "+kind+" "+step, func() (bool, error) {
				_, err := s.command(ctx, "rotate", kind, step)
				return err == nil, err
			})
			s.count(rotationCount, 1)
			if kind == "token" && step == "retire" {
				r.locked(func() { r.times.retired = now() })
			}
			if step != "add" || kind == "tls" {
				r.locked(func() { r.steps++ })
			}
		}
	}
	r.locked(func() {
		r.times.finished = now()
		for _, key := range first.Keys {
			r.times.oldSigners = append(r.times.oldSigners, key.ID)
		}
	})
	return nil
}

func (s *site) readIdentity() (tls.Certificate, error) {
	var keys struct {
		Identity struct{ Certificate, Key string }
	}
	if err := readJSON(filepath.Join(filepath.Dir(s.cluster.File.Nodes[0].Config), "keys.json"), &keys); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair([]byte(keys.Identity.Certificate), []byte(keys.Identity.Key))
}

// tryOldIdentity shows a node's first certificate to its peers, and its present one to prove that they tell them apart.
func (s *site) tryOldIdentity() error {
	if s.rotation == nil {
		return nil
	}
	present, err := s.readIdentity()
	if err != nil {
		return err
	}
	for _, n := range s.cluster.File.Processes()[1:] {
		var settings struct{ PeerListen string }
		if err := readJSON(n.Config, &settings); err != nil {
			return err
		}
		if !refusesIdentity(settings.PeerListen, s.rotation.oldIdentity) ||
			refusesIdentity(settings.PeerListen, present) {
			s.flag(rotatedKeysEnd, "%s takes a certificate of the old CA, or refuses one of the new", n.Name)
		}
		s.count(oldIdentityCount, 1)
	}
	return nil
}

// refusesIdentity reports whether the handshake ends with the server's alert.
func refusesIdentity(address string, identity tls.Certificate) bool {
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", address, &tls.Config{
		InsecureSkipVerify:   true, // Only the server's judgement of the client matters here.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &identity, nil },
	})
	if err == nil {
		defer connection.Close()
		_ = connection.SetReadDeadline(time.Now().Add(callTimeout))
		_, err = connection.Read(make([]byte, 1))
	}
	alert, _ := errors.AsType[*net.OpError](err)
	return alert != nil && alert.Op == "remote error"
}
