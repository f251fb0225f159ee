package httpguard

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A client follows a redirect with the headers of its first request, and so with the same key.
//
// After a 301, 302 or 303 that key is used, so a read of the location gets a key of its own.
// A 307 or 308 frees the key, and the request at the location takes it. A retry of the first must be sent there again.
// A redirect is kept in its attempt's row, and a note at the sink points there.
// For those that have no note, the key's answer keeps what its own proxy gave.

const (
	// maxRedirects is as many as browsers follow.
	maxRedirects = 20
	// maxMoves bounds what is remembered of one key's moves, in bytes.
	maxMoves = 2 << 10
)

var errLocationLost = reason.AnswerUnavailable.Errorf("the API redirected this request, and where it led is not " +
	"known. The outcome and the receipt are those of the request that then took its key, as one that follows a " +
	"redirect does. Sending it again with a new key or none would repeat that")

// move is a 307 or 308 that a request was given.
type move struct {
	// from is the request's digest, in hexadecimal.
	from     string
	status   int
	location string
}

func (m move) String() string { return fmt.Sprint(m.from, " ", m.status, " ", m.location) }

func parseMoves(texts []string) (moves []move) {
	for _, text := range texts {
		if parts := strings.SplitN(text, " ", 3); len(parts) == 3 {
			status, _ := strconv.Atoi(parts[1])
			moves = append(moves, move{parts[0], status, parts[2]})
		}
	}
	return moves
}

// location returns where an answer, which may be nil, sends the client, if its status is from first to last.
func (a *answer) location(first, last int) (target string, ok bool) {
	if a == nil || a.status < first || a.status > last {
		return "", false
	}
	target, _, _ = strings.Cut(a.header.Get("Location"), "#")
	return target, isLocal(target)
}

func (a *answer) readsOn() (target string, ok bool) {
	return a.location(http.StatusMovedPermanently, http.StatusSeeOther)
}

// noteRedirect records where an answer, which may be nil, sends the client.
// After an error, another proxy may not know of the redirect.
func (x *exchange) noteRedirect(a *answer, receipt *apiv1.Receipt) error {
	if x.call.keyless {
		return nil
	}
	if target, ok := a.readsOn(); ok {
		x.redirects.Put(x.call.redirectTo(target), struct{}{})
		if x.followed && x.ended { // The kept answers do not lead here past a 307.
			return x.guard.Note(x.relay.r.Context(), x.call.effect.Token, x.call.noteAbout(target), "read")
		}
	}
	if next, ok := x.moveOf(a); ok {
		return x.noteMove(next, receipt)
	}
	return nil
}

// moveOf returns the 307 or 308 that an answer, which may be nil, gives this request.
func (x *exchange) moveOf(a *answer) (move, bool) {
	target, ok := a.location(http.StatusTemporaryRedirect, http.StatusPermanentRedirect)
	// The head of an answer that is withheld may not be masked.
	if !ok || a.withheld != nil {
		return move{}, false
	}
	return move{x.call.moveDigest(), a.status, target}, true
}

func (x *exchange) noteMove(next move, receipt *apiv1.Receipt) error {
	moves := slices.DeleteFunc(slices.Clone(x.recentMoves()), x.call.wasGiven)
	for moves = append(moves, next); len(fmt.Sprint(moves)) > maxMoves; {
		moves = moves[1:]
	}
	x.moves.Put(x.call.redirectTo(""), slices.Clone(moves))
	switch ctx, token := x.relay.r.Context(), x.call.effect.Token; {
	case !x.ended: // It is a replay.
		return nil
	case x.followed:
		x.redirects.Put(x.call.redirectTo(next.location), struct{}{})
		return x.guard.Note(ctx, token, x.call.noteAbout(next.location), "read")
	case x.remarked != nil && receipt.GetOutcome() == ident.NotProcessed.String():
		if err := x.noteTrail(next.location); err != nil {
			return err
		}
		return x.guard.NoteRemark(ctx, token, x.call.noteAbout(next.from), *x.remarked)
	}
	return nil
}

// noteAbout names the note of a request's digest, or of a location that the key may read.
func (c *call) noteAbout(subject string) string { return c.effect.Key + "\n" + subject }

func (c *call) moveDigest() string { return fmt.Sprintf("%x", c.digests.lasting) }

func (c *call) wasGiven(m move) bool { return m.from == c.moveDigest() }

// recentMoves returns those that this proxy has given to requests with the key.
func (x *exchange) recentMoves() []move {
	if x.call.keyless {
		return nil
	}
	moves, _ := x.moves.Get(x.call.redirectTo(""))
	return moves
}

func (c *call) redirectTo(target string) string {
	return c.effect.Token + "\n" + c.effect.Key + "\n" + target
}

// keptUnder returns the answer of one of the carrier's keys. It is empty if there is none.
func (x *exchange) keptUnder(key string) (*answer, error) {
	effect := x.call.effect
	effect.Key = key
	receipt, err := x.guard.LookUp(x.relay.r.Context(), effect)
	return restore(receipt.GetResult()), err
}

// followsRedirect reports a read of a location to which the key's answers have led.
func (x *exchange) followsRedirect(r *http.Request) (bool, error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false, nil
	}
	if _, given := x.redirects.Get(x.call.redirectTo(r.URL.RequestURI())); given {
		return true, nil
	}
	notes, err := x.guard.Noted(r.Context(), x.call.effect, x.call.noteAbout(r.URL.RequestURI()))
	if notes != nil || err != nil {
		return notes != nil, err
	}
	key := x.call.effect.Key
	for range maxRedirects {
		kept, err := x.keptUnder(key)
		target, ok := kept.readsOn()
		if !ok || isSameTarget(target, r.URL) {
			return ok, err
		}
		// The client has read that location too, with the headers that it sends now.
		read := &http.Request{Method: r.Method}
		if read.URL, err = url.ParseRequestURI(target); err != nil {
			return false, nil //nolint:nilerr // No request has followed it.
		}
		line := sha256.Sum256([]byte(requestLine(read)))
		key = keyAfterRedirect(x.call.effect.Key, x.headers.digests(r.Header, line[:], partsDigest{}).lasting)
	}
	return false, nil
}

// keyAfterRedirect is the same for each retry, which is therefore a replay.
func keyAfterRedirect(key string, digest []byte) string {
	return fmt.Sprintf("redirect-%x", sha256.Sum256(fmt.Appendf(nil, "%s\n%s", key, digest)))
}

// answerOfCopy returns what a request gets that the key's redirects join to the one that took the key, or nil.
// That is its 307 or 308 if it is on the way there, and otherwise the key's answer, or errLocationLost.
// Each goes with the key's own receipt, since what the request led to may have taken effect.
func (x *exchange) answerOfCopy() (*apiv1.CommitResponse, error) {
	receipt, err := x.guard.LookUp(x.relay.r.Context(), x.call.effect)
	if receipt == nil {
		return nil, err
	}
	k, err := x.kinshipWith(receipt)
	if k == (kinship{}) && err == nil {
		k.next, k.mayBeCopy, err = x.lastMove(receipt)
	}
	done := &apiv1.CommitResponse{Receipt: receipt, Replayed: true}
	switch {
	case err != nil:
		return nil, err
	case k.isCopy:
		return done, nil
	case k.next != nil:
		again := answer{status: k.next.status, header: http.Header{"Location": {k.next.location}}, body: spool.Of(nil)}
		receipt.Result = again.kept()
		return done, nil
	case k.mayBeCopy:
		receipt.Result = nil // It may have answered another request.
		return done, errLocationLost
	}
	return nil, nil //nolint:nilnil // It is another request.
}

// lastMove returns the latest that this request is known to have had, if it leads to the key's taker, or nil.
func (x *exchange) lastMove(taken *apiv1.Receipt) (_ *move, lost bool, _ error) {
	noted, err := x.movesUnder(x.call.noteAbout(x.call.moveDigest()))
	moves := slices.Concat(noted.moves, restore(taken.Result).moves, x.recentMoves())
	at := slices.IndexFunc(moves, x.call.wasGiven)
	if at < 0 || err != nil {
		return nil, noted.lost, err
	}
	if leads, err := x.leadsTo(taken, moves[at], moves); !leads {
		return nil, noted.lost, err
	}
	return &moves[at], noted.lost, nil
}

// leadsTo follows a move through others, which may have no notes. It is also true if the way to the taker is lost.
func (x *exchange) leadsTo(taken *apiv1.Receipt, next move, moves []move) (bool, error) {
	digest := fmt.Sprintf("%x", taken.PayloadDigest)
	way, unforeseen, err := x.trailToTaker(digest, taken.Operation)
	if err != nil {
		return false, err
	}
	method, path, _ := strings.Cut(taken.Operation, " ")
	for range maxRedirects {
		followers := x.followersAt(next.location)
		if way.lost || slices.Contains(followers, digest) || slices.ContainsFunc(followers, way.passes) ||
			unforeseen && nameOfPath(x.call.method, next.location) == nameOfPath(method, path) {
			return true, nil
		}
		at := slices.IndexFunc(moves, func(m move) bool { return slices.Contains(followers, m.from) })
		if at < 0 {
			break
		}
		next = moves[at]
	}
	return false, nil
}
