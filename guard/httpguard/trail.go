package httpguard

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// An API may give each 307 or 308 another location, and a key's row has only the digest of the request that took it.
// So a move is also noted under the digest that its follower will have. Those notes lead back from the row.

func (c *call) noteOfMoveTo(digest string) string { return c.noteAbout("to " + digest) }

// noteTrail notes this attempt's move under the digests of the request that will follow it.
func (x *exchange) noteTrail(location string) error {
	for _, digest := range x.digestsAt(location) {
		err := x.guard.NoteRemark(x.relay.r.Context(), x.call.effect.Token, x.call.noteOfMoveTo(digest), *x.remarked)
		if err != nil {
			return err
		}
	}
	return nil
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

// trailTo returns the moves that led to the request with a digest, the last one first.
// lost says that one was noted, and its location is no longer kept.
func (x *exchange) trailTo(digest string) (trail []move, lost bool, _ error) {
	for range maxRedirects {
		remark, noted, err := x.guard.LastRemark(x.relay.r.Context(), x.call.effect, x.call.noteOfMoveTo(digest))
		found := parseMoves([]string{string(remark)})
		if err != nil || found == nil {
			return trail, noted, err
		}
		if slices.Contains(trail, found[0]) {
			break
		}
		trail, digest = append(trail, found[0]), found[0].from
	}
	return trail, false, nil
}

// moveTowards returns a move on the way to the request that took the key, or nil.
// It was given to this request, or to one that was also sent here.
func (x *exchange) moveTowards(taken *apiv1.Receipt) (_ *move, lost bool, _ error) {
	trail, lost, err := x.trailTo(hex.EncodeToString(taken.PayloadDigest))
	if err != nil || trail == nil && !lost {
		return nil, false, err
	}
	if at := slices.IndexFunc(trail, x.call.wasGiven); at >= 0 {
		return &trail[at], false, nil
	}
	own, ownLost, err := x.trailTo(x.call.moveDigest())
	for _, m := range trail {
		if slices.ContainsFunc(own, func(o move) bool { return o.from == m.from }) {
			return &m, false, nil
		}
	}
	return nil, lost && ownLost, err
}
