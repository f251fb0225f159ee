package httpguard

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Two requests with one key are copies if the key's 307s and 308s lead to both from one request, which may be either.
// A key's row has only the digest and the operation of the request that took it. So a move is noted under those that
// its follower will have, and the notes lead back from any request to all that it may have come from.

// maxTrail bounds the requests whose notes one search reads.
const maxTrail = 2 * maxRedirects

// What clients encode in a query.
var (
	strayByRFC    = regexp.MustCompile("[^!-~]|[\"<>\\\\^`{|}]")
	strayByPython = regexp.MustCompile(strayByRFC.String() + `|[\[\]]`)
	strayByWHATWG = regexp.MustCompile(`[^!-~]|["'<>]`)
)

func (c *call) noteOfMoveTo(name string) string { return c.noteAbout("to " + name) }

// nameOfPath is the same for any query, body, headers and spelling.
func nameOfPath(method, target string) string {
	path, _, _ := strings.Cut(target, "?")
	if plain, err := url.PathUnescape(path); err == nil {
		path = plain
	}
	return method + " " + path
}

// noteTrail notes this attempt's move under the names of the request that will follow it.
func (x *exchange) noteTrail(location string) error {
	for _, name := range append([]string{nameOfPath(x.call.method, location)}, x.followersAt(location)...) {
		err := x.guard.NoteRemark(x.relay.r.Context(), x.call.effect.Token, x.call.noteOfMoveTo(name), *x.remarked)
		if err != nil {
			return err
		}
	}
	return nil
}

// followersAt returns the digests that this request would have at the usual spellings of a location.
func (x *exchange) followersAt(location string) (digests []string) {
	for _, spelled := range spellings(location) {
		digests = append(digests, x.digestsAt(spelled)...)
	}
	return digests
}

// spellings returns a location as it is, and as clients write it that follow RFC 3986 or WHATWG,
// and as Python's requests and urllib3 do.
func spellings(location string) []string {
	normal := escape.ReplaceAllStringFunc(location, func(code string) string {
		if plain, _ := url.PathUnescape(code); url.QueryEscape(plain) == plain {
			return plain
		}
		return strings.ToUpper(code)
	})
	encode := func(stray string) string { return strings.ReplaceAll(url.QueryEscape(stray), "+", "%20") }
	path, _, _ := strings.Cut(location, "?")
	all := []string{
		location, strayByRFC.ReplaceAllStringFunc(normal, encode),
		path + strayByWHATWG.ReplaceAllStringFunc(location[len(path):], encode),
		strayByPython.ReplaceAllStringFunc(normal, encode),
		strayByPython.ReplaceAllStringFunc(escape.ReplaceAllStringFunc(location, strings.ToUpper), encode),
	}
	if location == path+"?" { // Most clients drop an empty query.
		all = append(all, spellings(path)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// digestsAt returns what the same request would have at a location: its row's digest, and its moves' if that differs.
func (x *exchange) digestsAt(location string) []string {
	target, err := url.ParseRequestURI(location)
	if err != nil {
		return nil
	}
	c, header := x.call, x.relay.r.Header
	line, sum, parts := requestLine(&http.Request{Method: c.method, URL: target}), sha256.New(), c.parts
	sum.Write([]byte(line))
	if _, err = io.Copy(sum, c.body.Reader()); err == nil && parts.sum != nil {
		owners, _ := x.upstream.Sets("Content-Type")
		parts.sum, err = digestParts(line, cmp.Or(owners, c.header.Get("Content-Type")), c.body.Reader(), x.parameters)
	}
	if err != nil {
		return nil
	}
	d := x.headers.digests(header, sum.Sum(nil), parts)
	return slices.Compact([]string{hex.EncodeToString(d.present), hex.EncodeToString(d.lasting)})
}

// trail has the moves that lead to a request, the nearest first.
type trail struct {
	moves []move
	// lost says that another was noted, and its location is no longer kept.
	lost bool
}

func (t trail) passes(digest string) bool {
	return slices.ContainsFunc(t.moves, func(m move) bool { return m.from == digest })
}

func (t trail) meets(other trail) bool {
	return slices.ContainsFunc(t.moves, func(m move) bool { return other.passes(m.from) })
}

// forks reports that the API gave one request different locations.
func forks(moves []move) bool {
	return slices.ContainsFunc(moves, func(m move) bool {
		return slices.ContainsFunc(moves, func(o move) bool { return o.from == m.from && o.location != m.location })
	})
}

// movesUnder returns those of one note's name, the latest first.
func (x *exchange) movesUnder(note string) (trail, error) {
	remarks, err := x.guard.Remarks(x.relay.r.Context(), x.call.effect, note)
	moves := parseMoves(remarks)
	return trail{moves, len(moves) < len(remarks)}, err
}

// trailTo takes a request's names.
func (x *exchange) trailTo(names ...string) (t trail, _ error) {
	for i := 0; i < min(len(names), maxTrail); i++ {
		last, err := x.movesUnder(x.call.noteOfMoveTo(names[i]))
		if err != nil {
			return t, err
		}
		t.moves, t.lost = append(t.moves, last.moves...), t.lost || last.lost
		for _, m := range last.moves {
			if !slices.Contains(names, m.from) {
				names = append(names, m.from)
			}
		}
	}
	return t, nil
}

// ownTrail leads to this request, which may spell its location otherwise than the API did.
func (x *exchange) ownTrail() (trail, error) {
	own, err := x.trailTo(x.call.moveDigest())
	if err != nil || own.moves != nil || own.lost {
		return own, err
	}
	asked := x.relay.r.URL
	near, err := x.movesUnder(x.call.noteOfMoveTo(nameOfPath(x.call.method, asked.RequestURI())))
	if at := slices.IndexFunc(near.moves, func(m move) bool { return isSameTarget(m.location, asked) }); at >= 0 {
		return x.trailTo(x.digestsAt(near.moves[at].location)...)
	}
	return own, err
}

// trailToTaker leads to the request that took the key. If nobody foresaw its digest, it leads only to its path:
// its client may have spelled the location oddly or changed a header, or it may be another request.
func (x *exchange) trailToTaker(digest, operation string) (way trail, unforeseen bool, err error) {
	if way, err = x.trailTo(digest); way.moves != nil || err != nil {
		return way, false, err
	}
	method, path, _ := strings.Cut(operation, " ")
	way, err = x.trailTo(nameOfPath(method, path))
	return way, true, err
}

// kinship is what the notes say of this request and the one that took its key.
type kinship struct {
	// next is this request's move on the shortest way to that one, if it is on the way.
	next *move
	// isCopy is for one that is not on the way. mayBeCopy says that the notes cannot tell.
	isCopy, mayBeCopy bool
}

func (x *exchange) kinshipWith(taken *apiv1.Receipt) (k kinship, _ error) {
	digest := hex.EncodeToString(taken.PayloadDigest)
	way, unforeseen, err := x.trailToTaker(digest, taken.Operation)
	if err != nil {
		return k, err
	}
	own, err := x.ownTrail()
	if at := slices.IndexFunc(way.moves, x.call.wasGiven); at >= 0 {
		k.next = &way.moves[at]
	}
	switch {
	case unforeseen && (k.next != nil || way.meets(own)) && forks(slices.Concat(way.moves, own.moves)):
		return kinship{isCopy: own.passes(digest), mayBeCopy: true}, err
	case k.next == nil:
		k.isCopy, k.mayBeCopy = own.passes(digest) || !unforeseen && way.meets(own), own.lost
	}
	return k, err
}
