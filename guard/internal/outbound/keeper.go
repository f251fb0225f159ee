package outbound

import (
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookEvery is how often a credential file is read, while it is in use.
	lookEvery = 250 * time.Millisecond
	// stillFor is how long a file must have gone unchanged, since one that is being written may look whole.
	stillFor = 500 * time.Millisecond
	// maxFormerValues and maxFormerTokens bound what is still masked, since each is searched for in every answer.
	maxFormerValues, maxFormerTokens = 16, 8
)

// Secrets is one state of a credential. A request is sent by a single state.
type Secrets struct {
	file file
	// token is the OAuth access token, and rejected is set when an upstream answers it with 401.
	token    string
	rejected *atomic.Bool
	// former has the secrets that these have replaced, which may still be valid, and other proxies' tokens.
	former []entry
	// next is the state that has replaced this one.
	next atomic.Pointer[Secrets]
}

// Keeper follows a credential file, and keeps the OAuth token that the file asks for.
// It works only when it is called, so it need not be closed.
type Keeper struct {
	log *slog.Logger
	// peers may be nil.
	peers Peers

	mu      sync.Mutex
	path    string
	current *Secrets
	looked  time.Time
	// complaint is what was last logged about a file that cannot be used.
	complaint                  string
	formerValues, formerTokens []entry
	grant                      *grant
	live                       liveTokens
	// tellAt is set while some peer may not know this proxy's token.
	tellAt time.Time
}

// NewKeeper returns a Keeper that has no file yet.
func NewKeeper(log *slog.Logger, peers Peers) *Keeper {
	return &Keeper{log: log, peers: peers, current: &Secrets{}, grant: &grant{}, live: liveTokens{}}
}

// Use follows the file at the path from now on, or none if that is empty. It connects to nothing.
// After an error it follows what it did before.
func (k *Keeper) Use(path string) (*Secrets, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if path != k.path {
		f, err := readFile(path)
		if err != nil {
			return nil, err
		}
		k.path, k.looked = path, time.Now()
		k.adopt(f)
	}
	return k.current, nil
}

// Current returns the same pointer until something changes. With no usable OAuth token, it waits for one try.
func (k *Keeper) Current() *Secrets {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.path == "" {
		return k.current
	}
	if time.Since(k.looked) >= lookEvery {
		k.look()
		k.looked = time.Now()
	}
	k.tellIfDue()
	if fetched := k.renew(); fetched != nil {
		k.mu.Unlock()
		<-fetched
		k.mu.Lock()
	}
	return k.current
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
	if !f.equal(k.current.file) {
		k.adopt(f)
		k.log.Info("the credential file has changed, and is in force", "path", k.path)
	}
}

// isPipe reports a file that can be read only once.
func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

func (k *Keeper) adopt(f file) {
	old, token := k.current.file, k.current.token
	k.formerValues = retire(k.formerValues, old.hidden(), f.hidden(), maxFormerValues)
	if !maps.Equal(old.settings, f.settings) {
		k.grant, token = &grant{}, ""
	}
	k.publish(f, token)
}

// publish replaces the current state.
func (k *Keeper) publish(f file, token string) {
	old := k.current
	next := &Secrets{file: f, token: token, rejected: old.rejected}
	if token != old.token {
		next.rejected = new(atomic.Bool)
		if old.token != "" {
			k.formerTokens = retire(k.formerTokens, []entry{bearer(old.token)}, nil, maxFormerTokens)
		}
	}
	next.former = slices.Concat(k.formerValues, k.formerTokens)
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
