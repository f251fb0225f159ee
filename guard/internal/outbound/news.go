package outbound

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/wire/onloop"
	"github.com/rootfence/rootfence/reason"
)

// A proxy can stall or be cut off while a new secret is told, and then read an answer that quotes it. So it masks only
// by news that it has asked most of the service's witnesses for in the last newsLife. A secret that some proxy has not
// taken is given to most of the witnesses, and then waits that long for its first use.
// See journal/witnesses-of-secrets.md.

const (
	newsLife = time.Second
	// newsWait is longer, since a peer's clock may run slower.
	newsWait    = newsLife + newsLife/16
	newsTimeout = 5 * time.Second
	// newsTries allows for one question that was under way, and one that a pause of this process has spoiled.
	newsTries = 3
	// maxConsulted only bounds memory. A keeper that has forgotten a witness asks its peers once more.
	maxConsulted = 4096
	// rollKey is like valuesKey.
	rollKey = "\nroll"
)

var (
	errNoNews = errors.New("it may quote a new secret that this proxy or gateway has not been able to learn")
	errCutOff = reason.Unavailable.Errorf(
		"this proxy or gateway cannot confirm that it knows every secret to mask; try again, or try another")
)

// Witnesses gives a note to most of a fixed set of proxies, which all the others tell, and returns their answers.
// It keeps trying until ctx ends.
type Witnesses func(ctx context.Context, note []byte) (answers [][]byte, err error)

// roll is the part of a note that lets a sender find a proxy of which it has never heard.
type roll struct {
	From string `json:"from"`
	// Asks marks a question for news.
	Asks bool `json:"asks,omitempty"`
	// Readers have asked this proxy for news that they may still go by.
	Readers []string `json:"readers,omitempty"`
}

func rollOf(note []byte) roll {
	var rolls map[string]roll
	_ = json.Unmarshal(note, &rolls) // The other members have other types.
	return rolls[rollKey]
}

// subscription is a keeper's standing with its Witnesses.
type subscription struct {
	keeper    *Keeper
	witnesses Witnesses
	// askedAt is when the last answered question was put.
	askedAt atomic.Pointer[time.Time]
	// hasFailed says that the last question brought no news, and lacksToken that a recorded token was not among it.
	hasFailed, lacksToken atomic.Bool
	// isDormant is set at a gateway until its first agent's request, so that one which lacks a secret can start.
	isDormant atomic.Bool
	// asking is closed when the question under way ends. It needs the keeper's lock.
	asking chan struct{}
}

// Subscribe has every masking wait for recent news, and fail without it. It comes before any other call.
func (k *Keeper) Subscribe(witnesses Witnesses) {
	k.current.subscription = &subscription{keeper: k, witnesses: witnesses}
	k.current.subscription.askedAt.Store(new(time.Time))
}

// check keeps a request from being sent if its answer is likely to be withheld.
func (s *subscription) check(sendsToken bool, call *onloop.Call) error {
	switch {
	case s == nil || !sendsToken && !s.hasFailed.Load() || s.catchUp(call) == nil:
		return nil
	case s.lacksToken.Load():
		return errLacksToken
	}
	return errCutOff
}

// LacksNews reports an error of masking that says nothing about the text, and passes once the peers can be reached.
func LacksNews(err error) bool { return errors.Is(err, errNoNews) }

// catchUp returns nil once the keeper knows every secret that had been sent when it was called. call may be nil.
func (s *subscription) catchUp(call *onloop.Call) error {
	if s == nil || s.isDormant.Load() {
		return nil
	}
	now := time.Now()
	age := func() time.Duration { return now.Sub(*s.askedAt.Load()) }
	for tries := 0; age() >= newsLife; tries++ {
		if tries == newsTries {
			return errNoNews
		}
		call.Leave()
		asking := s.ask()
		if s.hasFailed.Load() && s.keeper.recordIsEmpty() {
			return nil
		}
		<-asking
	}
	switch {
	case age() < newsLife/2:
	case !call.IsOnLoop():
		s.ask()
	case s.keeper.lockAtOnce():
		defer s.keeper.mu.Unlock()
		s.askLocked()
	}
	return nil
}

// ask works in the background, so that the answers of a busy proxy never wait.
func (s *subscription) ask() <-chan struct{} {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	return s.askLocked()
}

func (s *subscription) askLocked() <-chan struct{} {
	k := s.keeper
	if s.asking != nil {
		return s.asking
	}
	done := make(chan struct{})
	s.asking = done
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
		defer cancel()
		question, _ := json.Marshal(map[string]roll{rollKey: {From: k.id, Asks: true}}) // Its types cannot fail.
		began := time.Now()
		answers, err := s.witnesses(ctx, question)
		for err == nil && k.consultIfAnyIsNew(answers) {
			began = time.Now()
			answers, err = s.witnesses(ctx, question)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		if err == nil {
			for _, answer := range answers {
				k.learn(answer, false)
			}
			err = k.confirmTokens(ctx)
		}
		s.hasFailed.Store(err != nil)
		s.lacksToken.Store(errors.Is(err, errLacksToken))
		if s.asking = nil; err == nil {
			s.askedAt.Store(&began)
		}
	}()
	return done
}

// consultIfAnyIsNew reports whether it has asked every peer. A witness's process that is new to this keeper may have
// lost its disk or taken another's place, and so lack a secret that most witnesses once had.
func (k *Keeper) consultIfAnyIsNew(answers [][]byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	isAnyNew := k.noteConsulted(answers)
	if isAnyNew {
		k.tell()
	}
	return isAnyNew
}

func (k *Keeper) noteConsulted(answers [][]byte) (isAnyNew bool) {
	if len(k.consulted) > maxConsulted {
		clear(k.consulted)
	}
	for _, answer := range answers {
		if id := rollOf(answer).From; id != k.id && !k.consulted[id] {
			k.consulted[id], isAnyNew = true, true
		}
	}
	return isAnyNew
}

// recentReaders returns the proxies that may still go by this one's news.
func (k *Keeper) recentReaders() []string {
	maps.DeleteFunc(k.readers, func(_ string, at time.Time) bool { return time.Since(at) > newsWait })
	return slices.Collect(maps.Keys(k.readers))
}

// missesReader reports that a proxy has had news from one of these, and has not answered itself.
func missesReader(notes [][]byte) bool {
	var present, readers []string
	for _, note := range notes {
		r := rollOf(note)
		present, readers = append(present, r.From), append(readers, r.Readers...)
	}
	return slices.ContainsFunc(readers, func(id string) bool { return !slices.Contains(present, id) })
}

// announce tells the peers of a new secret, and reports whether it may be sent. It gives up the lock meanwhile.
func (k *Keeper) announce() bool {
	s := k.current.subscription
	if all := k.tell(); all || s == nil {
		return true
	}
	note := k.note()
	k.mu.Unlock()
	defer k.mu.Lock()
	ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
	defer cancel()
	if _, err := s.witnesses(ctx, note); err != nil {
		return false
	}
	time.Sleep(newsWait)
	return true
}
