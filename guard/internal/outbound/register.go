package outbound

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/argon2"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// Only the cluster knows which secrets an upstream has been sent, since any proxy may lose its disk. It records a
// fingerprint of each before an agent's request carries it. A keeper that lacks the text of a recorded one is in
// doubt, and no agent's request is sent. See journal/upstream-secret-fingerprints.md.

const (
	// noteEvery is how often a keeper that is in use compares its secrets with the record.
	noteEvery = time.Second
	// noteTimeout bounds one comparison.
	noteTimeout = 3 * time.Second
)

var (
	errUninformed = reason.Unavailable.Errorf("this proxy is new, and no other has told it what to mask yet; " +
		"try again, or try another node")
	errUnrecorded = reason.Unavailable.Errorf("the cluster has not yet recorded a fingerprint of the service's " +
		"credential; try again")
	errLacking = reason.Unavailable.Errorf("the upstream has been sent a secret that this proxy or gateway does not " +
		`know, and so could not mask. The service's owner must add "secret = THAT SECRET" to its credential file, ` +
		"or end that secret at the upstream and run `rootfence service end-secrets`")
	errFull = reason.Unavailable.Errorf("the service has used %d secrets, and no more can be masked. Its owner "+
		"must end the former ones at the upstream, and run `rootfence service end-secrets`", limits.UpstreamSecrets)
)

// NoteFunc is guard.Guard.NoteSecrets.
type NoteFunc func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error)

// standing is what the cluster last said of a keeper's secrets.
type standing int

const (
	// unasked is also the standing of a keeper whose cluster has not answered yet.
	unasked standing = iota
	// unkept means that the sink records nothing.
	unkept
	lacking
	// full means that the record has no room for a secret that the keeper wants to send.
	full
	complete
)

// problem returns what only the service's owner may be able to mend, or nil.
func (s standing) problem() error { return map[standing]error{lacking: errLacking, full: errFull}[s] }

// register is a keeper's view of the cluster's record. It needs the keeper's lock.
type register struct {
	// note is nil for a keeper that has no part in the record.
	note     NoteFunc
	standing standing
	// servedSalt is the salt from when the standing was last complete. Until then no agent's request has been sent.
	servedSalt []byte
	// pinned has the secrets that are recorded. They are masked, stored and told for as long as that lasts.
	pinned []entry
	// lent has the secrets that a question about a permit waits to send. The next comparison records them.
	lent []entry
	// hasTokens says that the record has OAuth tokens.
	hasTokens bool
	// siblingsHaveTokens says that another service's record has some.
	siblingsHaveTokens bool
	// askedAt is when the last comparison ended. asking is closed when the one under way does.
	askedAt time.Time
	asking  chan struct{}

	// salt and fingerprints belong to the comparison that is under way.
	salt         []byte
	fingerprints map[string][]byte
}

// NoteWith has the cluster record this keeper's secrets from now on.
func (k *Keeper) NoteWith(note NoteFunc) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.register.note = note
	k.publish(k.current.file)
}

// Problem returns the doubt that only the service's owner may be able to end, or nil. It does not wait.
func (k *Keeper) Problem() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	// An idle keeper has not followed its file, and would record a secret that its owner has ended since.
	idle := time.Since(k.usedAt)
	if idle < noteEvery {
		k.noteIfDue()
	}
	switch s := k.current.subscription; {
	case idle >= time.Minute:
	case k.register.standing.problem() != nil:
		return k.register.standing.problem()
	case s != nil && s.lacksToken.Load():
		return errLacksToken
	default:
		return k.grant.refusal
	}
	return nil
}

// doubtWith returns why no agent's request may be sent with a file's secrets, or nil.
func (k *Keeper) doubtWith(f file) error {
	switch r := &k.register; {
	case k.uninformed:
		return errUninformed
	case r.note == nil || r.standing == unkept:
		return nil
	case r.standing == lacking:
		return errLacking
	case r.standing == full && k.hasUnrecorded(f):
		return errFull
	case r.standing == unasked || k.hasUnrecorded(f):
		return errUnrecorded
	}
	return nil
}

// records is false for what is not masked once it is replaced.
func (k *Keeper) records(e entry) bool {
	return len(e.text()) >= minSecret && e.kind != public || e.isShortSecret()
}

func (e entry) isNewToRecord() bool { return e.isHeaderInDoubt() || e.isShortSecret() }

func (k *Keeper) recordable(entries ...[]entry) []entry {
	return slices.DeleteFunc(slices.Concat(entries...), func(e entry) bool { return !k.records(e) })
}

func (e entry) isHeaderInDoubt() bool { return e.kind == unmarked && e.name != inPath }

// text is the secret itself, so that `secret = KEY` supplies "Bearer KEY".
// Basic stays, since only that word has the password inside masked too.
func (e entry) text() string {
	if strings.HasPrefix(e.value, "Basic ") {
		return e.value
	}
	return scheme.ReplaceAllString(e.value, "")
}

// inUse returns the secrets that are sent with a file.
func (k *Keeper) inUse(f file) []entry {
	sent := k.recordable(f.sent(), k.inURL)
	if len(sent) == 0 && !k.isEndpoint && len(f.sent())+len(k.inURL) > 0 {
		return k.recordable([]entry{standIn})
	}
	return sent
}

func (k *Keeper) hasUnrecorded(f file) bool { return k.register.lacksAny(k.inUse(f)) }

func (r *register) lacksAny(entries []entry) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return !slices.Contains(r.pinned, e) })
}

// noteIfDue begins a comparison in the background. It returns a channel if requests should wait for that.
func (k *Keeper) noteIfDue() <-chan struct{} {
	r := &k.register
	age := time.Since(r.askedAt)
	isUnsettled := k.current.doubt != nil && r.standing.problem() == nil
	if r.note != nil && r.asking == nil && (age >= noteEvery || isUnsettled) {
		done := make(chan struct{})
		r.asking = done
		go func() {
			defer close(done)
			k.mu.Lock()
			defer k.mu.Unlock()
			// Those who wait must not be refused for a file that has changed meanwhile.
			file := k.current.file
			if k.compare(); !file.equal(k.current.file) {
				k.compare()
			}
			r.askedAt, r.asking = time.Now(), nil
		}()
	}
	// After a quiet time, another proxy may have begun to send a new secret.
	if isUnsettled || age >= 2*noteEvery {
		return r.asking
	}
	return nil
}

// compare gives up the lock while it waits. After an error, the last standing holds.
func (k *Keeper) compare() {
	r := &k.register
	before, pinnedBefore := r.standing, slices.Clone(r.pinned)
	if r.salt == nil {
		k.ask(nil)
	}
	if r.salt != nil {
		if k.uninformed {
			k.uninformed, r.standing = false, unasked // The record will say what is lacking.
		}
		k.record()
	}
	if err := r.standing.problem(); err != nil && before != r.standing {
		k.log.Error("agents' requests are refused", "err", err)
	}
	//nolint:errorlint // No doubt is wrapped.
	if k.doubtWith(k.current.file) != k.current.doubt || !slices.Equal(r.pinned, pinnedBefore) {
		k.publish(k.current.file)
		k.remember()
	}
}

// record has the secrets in use recorded, which lets them be sent. So the peers are told of them first.
func (k *Keeper) record() {
	lent := k.register.lent
	k.register.lent = nil
	if f := k.current.file; k.hasUnrecorded(f) || k.register.lacksAny(lent) {
		// A secret must outlast this process before any other needs it.
		k.remember()
		if !k.announce() || !f.equal(k.current.file) {
			return
		}
	}
	if missing := k.ask(lent); missing && k.peers != nil {
		k.tell()
		k.ask(lent)
	}
}

// ask makes one call, and reports whether a recorded secret is missing.
func (k *Keeper) ask(lent []entry) (missing bool) {
	r, f := &k.register, k.current.file
	inUse := append(k.inUse(f), lent...)
	former := slices.Concat(k.recordable(f.marked, k.formerValues), r.pinned, k.recordable(k.heardValues))
	open := f.public()
	note, isNews := r.note, k.isEndpoint && k.hasUnrecorded(f)
	k.mu.Unlock()
	request := r.request(inUse, former, open)
	request.Temporary = f.settings[awsSession] != ""
	ctx, cancel := context.WithTimeout(context.Background(), noteTimeout)
	answer, err := note(ctx, request)
	cancel()
	if isNews && len(answer.GetRecorded()) > 0 && answer.Missing == 0 {
		// Other gateways hear of it only by asking.
		time.Sleep(newsWait - time.Duration(answer.RecordedForMs)*time.Millisecond)
	}
	k.mu.Lock()
	if err == nil {
		r.hasTokens = answer.HasAccessTokens
		r.siblingsHaveTokens = r.siblingsHaveTokens || answer.SiblingsHaveTokens
	}
	switch {
	case err != nil:
		k.complaints.Do(func() { k.log.Warn("the cluster did not say which secrets to mask", "err", err) })
	case len(answer.Salt) == 0 && r.salt == nil:
		r.standing = unkept
	case len(answer.Salt) == 0: // A record that was kept once never ends.
	case !bytes.Equal(answer.Salt, r.salt):
		r.salt, r.fingerprints = answer.Salt, nil
	default:
		r.pinned = retire(nil, slices.DeleteFunc(slices.Concat(inUse, former), func(e entry) bool {
			return !slices.ContainsFunc(answer.Recorded, func(f []byte) bool {
				return bytes.Equal(f, r.fingerprints[e.recordedAs()])
			})
		}), nil, len(inUse)+len(former))
		if r.standing = complete; answer.Missing > 0 {
			r.standing = lacking
			return true
		}
		if r.servedSalt = r.salt; answer.Full {
			r.standing = full
		}
	}
	return false
}

// request hashes each text once, which takes tens of milliseconds.
func (r *register) request(inUse, former, open []entry) *apiv1.NoteSecretsRequest {
	if r.salt == nil {
		return &apiv1.NoteSecretsRequest{}
	}
	known := r.fingerprints
	r.fingerprints = map[string][]byte{}
	of := func(entries []entry) (all [][]byte) {
		for _, e := range entries {
			if text := e.recordedAs(); r.fingerprints[text] == nil {
				if r.fingerprints[text] = known[text]; known[text] == nil {
					r.fingerprints[text] = fingerprint(text, r.salt)
				}
				all = append(all, r.fingerprints[text])
			}
		}
		return all
	}
	open = append(slices.Clip(open), standIn)
	request := &apiv1.NoteSecretsRequest{
		Salt: r.salt, InUse: of(inUse), Public: of(open), Former: of(former),
		OffersDoubtful: true,
	}
	for _, e := range slices.Concat(inUse, former) {
		if e.isNewToRecord() {
			request.Doubtful = append(request.Doubtful, r.fingerprints[e.recordedAs()])
		}
	}
	return request
}

// fingerprint is slow, since a secret may be a password. Clusters store these, so it must never change.
func fingerprint(text string, salt []byte) []byte {
	const passes, kibibytes, size = 2, 19 << 10, 16
	if text == standIn.value || text == anyShortSecret {
		return []byte(text[:size])
	}
	return argon2.IDKey([]byte(text), salt, passes, kibibytes, 1, size)
}
