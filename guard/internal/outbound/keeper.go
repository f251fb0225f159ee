package outbound

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/internal/wire/onloop"
)

const (
	// lookEvery is how often a credential file is read, while it is in use.
	lookEvery = 250 * time.Millisecond
	// stillFor is how long a file must have gone unchanged, since one that is being written may look whole.
	stillFor = 500 * time.Millisecond
	// maxFormerValues and maxFormerTokens bound what is still masked, since each is searched for in every answer.
	maxFormerValues, maxFormerTokens = 16, 8
	// maxHeardValues bounds the peers' secrets for which the former ones have no room.
	maxHeardValues = 32
)

// Secrets is one state of a credential. A request is sent by a single state.
type Secrets struct {
	// keeper has made this state, and masks its secrets.
	keeper *Keeper
	file   file
	// token is the OAuth access token, and rejected is set when an upstream answers it with 401.
	token    string
	rejected *rejection
	// former has the secrets that these have replaced, which may still be valid, other proxies' tokens,
	// and the secrets in the present URL, which an answer from an earlier one may quote.
	former []entry
	// lastToken is token, or the one before if there is none now.
	lastToken string
	// siblings never changes.
	siblings siblingTokens
	// doubt is why an answer could quote a secret that is not masked, or nil.
	doubt error
	// subscription is nil unless the keeper has one.
	subscription *subscription
	// next is the state that has replaced this one.
	next atomic.Pointer[Secrets]
}

// newest returns the keeper's present state.
func (s *Secrets) newest() *Secrets {
	for s.next.Load() != nil {
		s = s.next.Load()
	}
	return s
}

// CheckMasksAll returns why no agent's request may be sent: the answer could quote a secret that is not masked.
func (s *Secrets) CheckMasksAll() error { return s.CheckMasksAllFor(nil) }

// CheckMasksAllFor is CheckMasksAll for a call that may be on a loop.
func (s *Secrets) CheckMasksAllFor(call *onloop.Call) error {
	if s.doubt != nil {
		return s.doubt
	}
	return s.subscription.check(s.token != "", call)
}

// Keeper follows a credential file and the upstream's URL, and keeps the OAuth token that the file asks for.
// It works only when it is called, so it need not be closed.
type Keeper struct {
	log        *slog.Logger
	complaints rate.Sometimes
	// id names this keeper in its notes.
	id string
	// peers and store may be nil.
	peers Peers
	store Store

	mu      sync.Mutex
	path    string
	current *Secrets
	looked  time.Time
	// isLooking says that lookEarly is about to run.
	isLooking bool
	// usedAt is when Current last returned.
	usedAt time.Time
	// inURL has what may be secret in the upstream's URL.
	upstream url.URL
	inURL    []entry
	// isEndpoint says that the URL is no API's base. See keysInURL.
	isEndpoint bool
	// complaint is what was last logged about a file that cannot be used.
	complaint                  string
	formerValues, formerTokens []entry
	// heardValues are masked and stored, but not told, or those that all have dropped would go round for good.
	heardValues []entry
	// uninformed says that neither a store, a peer nor the cluster has said what the former secrets are.
	uninformed bool
	register   register
	// grant is that of the present file. grants has it too, and those that open permits have needed lately.
	grant  *grant
	grants []*grant
	live   liveTokens
	// siblings is what the cluster last said of other services.
	siblings siblingTokens
	// readers has when each proxy last asked this one for news.
	readers map[string]time.Time
	// consulted has the ids of the proxies that were running when this one asked all its peers.
	consulted map[string]bool
	// tellAt is set while some peer may not know this proxy's secrets.
	tellAt time.Time
	// Until it has heard from a peer, requests wait for catchingUp, which is closed when a round of tries ends.
	heard, hasTried bool
	catchingUp      chan struct{}
	// saved is the state that the store has, and failedAt when it last could not be written.
	saved    *Secrets
	failedAt time.Time
}

// NewKeeper returns a Keeper that has no file yet.
func NewKeeper(log *slog.Logger, peers Peers) *Keeper {
	return &Keeper{
		log: log, complaints: rate.Sometimes{Interval: time.Minute}, peers: peers,
		current: &Secrets{}, grant: &grant{}, live: liveTokens{}, id: rand.Text(), readers: map[string]time.Time{},
		consulted: map[string]bool{},
	}
}

// Use follows the file at the path from now on, or none if that is empty, for the upstream at the URL.
// It connects to nothing. After an error it follows what it did before.
func (k *Keeper) Use(rawURL, path string) (*Secrets, error) {
	upstream, err := ParseURL(rawURL)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	f := k.current.file
	if path != k.path {
		if f, err = readFile(path); err != nil {
			return nil, err
		}
		k.looked = time.Now()
	} else if upstream.String() == k.upstream.String() {
		return k.current, nil
	}
	k.path, k.upstream = path, *upstream
	k.adopt(f)
	return k.current, nil
}

// Current returns the same pointer until something changes. With no usable OAuth token, it waits for one try.
func (k *Keeper) Current() *Secrets {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lookIfDue()
	k.tellIfDue()
	k.await(k.catchingUp)
	k.await(k.noteIfDue())
	k.renew()
	k.remember()
	return k.use()
}

func (k *Keeper) use() *Secrets {
	k.usedAt = time.Now()
	if k.isEndpoint {
		k.current.subscription.isDormant.Store(false)
	}
	return k.current
}

// await gives up the lock until a channel is closed, unless that is nil.
func (k *Keeper) await(done <-chan struct{}) {
	if done != nil {
		k.mu.Unlock()
		<-done
		k.mu.Lock()
	}
}

func (k *Keeper) lookIfDue() {
	if k.path != "" && time.Since(k.looked) >= lookEvery {
		k.look()
		k.looked = time.Now()
	}
}

// look takes the file's content if that is new and good, and otherwise keeps the last that was.
func (k *Keeper) look() {
	if isPipe(k.path) {
		return
	}
	f, err := readFile(k.path)
	// The time is taken after the content, so that it shows any write that the read may have met.
	if info, err := os.Stat(k.path); err == nil && time.Since(info.ModTime()).Abs() < stillFor {
		return
	}
	if err != nil {
		if k.complaint != err.Error() {
			k.log.Error("the credential file cannot be used, so its last good content stays in force", "err", err)
		}
		k.complaint = err.Error()
		return
	}
	k.complaint = ""
	if k.isEndpoint {
		k.learnFile(f)
	} else if !f.equal(k.current.file) {
		k.adopt(f)
		k.log.Info("the credential file has changed, and is in force", "path", k.path)
	}
}

// learnFile masks a file's secrets, and goes on sending those that it began with.
func (k *Keeper) learnFile(f file) {
	if k.learnValues(valuesOf(f.hidden())) {
		k.publish(k.current.file)
	}
}

// isPipe reports a file that can be read only once.
func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

func (k *Keeper) adopt(f file) {
	replaced := append(k.current.file.hidden(), k.inURL...)
	k.inURL = f.secretsInURL(&k.upstream, !k.isEndpoint)
	k.formerValues = retire(k.formerValues, replaced, append(f.hidden(), k.inURL...), maxFormerValues)
	k.grant = k.grantFor(f)
	k.markUntold()
	k.publish(f)
}

// markUntold has the peers told at the next chance.
func (k *Keeper) markUntold() { k.tellAt = time.Now() }

// publish replaces the current state.
func (k *Keeper) publish(f file) {
	old, token := k.current, k.grant.token
	next := &Secrets{keeper: k, file: f, token: token, rejected: k.grant.rejected, subscription: old.subscription}
	if token != old.token && old.token != "" {
		k.formerTokens = retire(k.formerTokens, []entry{bearer(old.token)}, nil, maxFormerTokens)
	}
	// Only the present file says whether a segment of the present path is in doubt.
	isPresent := func(e entry) bool {
		return e.name == inPath && e.kind == unmarked && slices.Contains(strings.Split(k.upstream.Path, "/"), e.value)
	}
	k.formerValues = slices.DeleteFunc(k.formerValues, isPresent)
	k.heardValues = slices.DeleteFunc(k.heardValues, isPresent)
	next.former = slices.Concat(k.inURL, k.formerValues, k.heardValues, k.formerTokens)
	for _, e := range k.register.pinned {
		if !isPresent(e) && !slices.Contains(f.hidden(), e) && !slices.Contains(next.former, e) {
			next.former = append(next.former, e)
		}
	}
	next.doubt, next.siblings, next.lastToken = k.doubtWith(f), k.siblings, cmp.Or(token, old.lastToken)
	for other := range k.live {
		if e := bearer(other); other != token && !slices.Contains(next.former, e) {
			next.former = append(next.former, e)
		}
	}
	old.next.Store(next)
	k.current = next
}

// retire returns the newest of the former and the replaced entries, without those that are in use.
func retire(former, replaced, inUse []entry, limit int) (kept []entry) {
	for _, e := range slices.Concat(replaced, former) {
		if len(kept) < limit && !slices.Contains(inUse, e) && !slices.Contains(kept, e) {
			kept = append(kept, e)
		}
	}
	return kept
}
