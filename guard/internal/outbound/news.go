package outbound

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// An edge can stall while a new secret is told, and then read an answer that quotes it. So it masks only by news that
// it has asked for in the last newsLife, and a secret that some peer has not taken waits that long for its first use.
// See journal/bugs/secrets/stalled-edge-shows-new-secret.md.

const (
	newsLife    = time.Second
	newsTimeout = 5 * time.Second
	// newsTries allows for one question that was under way, and one that a pause of this process has spoiled.
	newsTries = 3
)

var errNoNews = errors.New("it may quote a new secret, and this edge reaches no node that could say")

// News returns a note from a proxy that every other tells its secrets. It keeps trying until ctx ends.
type News func(ctx context.Context) (note []byte, err error)

// subscription is a keeper's standing with its News.
type subscription struct {
	keeper *Keeper
	news   News
	// askedAt is when the last answered question was put.
	askedAt atomic.Pointer[time.Time]
	// asking is closed when the question under way ends. It needs the keeper's lock.
	asking chan struct{}
}

// Subscribe has every masking wait for recent news, and fail without it. It comes before any other call.
func (k *Keeper) Subscribe(news News) {
	k.current.subscription = &subscription{keeper: k, news: news}
	k.current.subscription.askedAt.Store(new(time.Time))
}

// catchUp returns nil once the keeper knows every secret that had been sent when it was called.
func (s *subscription) catchUp() error {
	if s == nil {
		return nil
	}
	now := time.Now()
	age := func() time.Duration { return now.Sub(*s.askedAt.Load()) }
	for tries := 0; age() >= newsLife; tries++ {
		if tries == newsTries {
			return errNoNews
		}
		<-s.ask()
	}
	if age() >= newsLife/2 {
		s.ask()
	}
	return nil
}

// ask works in the background, so that the answers of a busy proxy never wait.
func (s *subscription) ask() <-chan struct{} {
	k := s.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if s.asking != nil {
		return s.asking
	}
	done := make(chan struct{})
	s.asking = done
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
		defer cancel()
		began := time.Now()
		note, err := s.news(ctx)
		k.mu.Lock()
		defer k.mu.Unlock()
		if s.asking = nil; err == nil {
			k.learn(note)
			s.askedAt.Store(&began)
		}
	}()
	return done
}

// announce tells the peers of a new secret, and reports whether it may be sent. It gives up the lock meanwhile.
func (k *Keeper) announce() bool {
	some, all := k.tell()
	if !some && k.current.subscription != nil {
		return false // Nobody asks this proxy for news.
	}
	if !all {
		k.mu.Unlock()
		time.Sleep(newsLife + newsLife/16) // A peer's clock may run slower.
		k.mu.Lock()
	}
	return true
}
