package httpguard

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/diskreserve"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var (
	errNoToken = reason.Unauthenticated.Errorf(
		"the request needs one carrier's token; send it as %s, or in the header that has the API's key",
		gate.TokenHeader)
	errTrailers = reason.Invalid.Errorf("the request has trailers, which this proxy does not pass; send headers")
)

// call is an agent's request, whole and checked.
type call struct {
	effect guard.Effect
	root   ident.Slot
	scope  token.Caveats
	// keyless says that the key was made up here, so that nobody will ask for a replay.
	keyless bool
	method  string
	// sender has the credential that the call is sent with, which may be newer than the rules that it arrived under.
	sender *rules
	// target is the upstream's URL.
	target *url.URL
	header http.Header
	// absent has roles that none of the agent's headers has by the surveyor, so that nothing need look for them.
	absent   role
	surveyor *rules
	body     *spool.Body
	// wanted is the agent's Range, if the upstream is asked for a wider one.
	wanted  *byteRange
	digests digests
	// refusal is why the request must not be sent. Its key may still have an answer to
	// replay, from a time when the owner's settings or the program let the request pass.
	refusal error
}

func (c *call) mayHave(r role) bool { return r&^c.absent != 0 }

// readHead checks all of a request but its body.
func (h *handler) readHead(r *http.Request) (*call, error) {
	tokens := r.Header[gate.TokenHeader]
	if len(tokens) != 1 || tokens[0] == "" {
		return nil, errNoToken
	}
	parsed, err := token.Parse(tokens[0])
	if err != nil {
		return nil, err
	}
	if err := checkRequestLine(r); err != nil {
		return nil, err
	}
	key, err := gate.Key(r.Header)
	var badKey error
	if repeated, ok := errors.AsType[gate.RepeatedKeyError](err); ok {
		key, badKey = repeated.Key, repeated.Unwrap()
	} else if err != nil {
		return nil, err
	}
	if err := checkSpelling(r.URL); err != nil && key != "" {
		return nil, err
	}
	c := h.memory.call.take()
	c.root, c.scope, c.keyless, c.method = parsed.Carrier.Home(), parsed.Caveats, key == "", r.Method
	c.absent, c.surveyor = ^h.headers.rolesIn(r.Header), h.rules
	c.effect = guard.Effect{
		Token: tokens[0], Key: key, Read: guard.IsReadMethod(r.Method), Distinct: c.keyless,
		Operation: operationOf(r.Method, r.URL),
	}
	if c.keyless {
		c.effect.Key = gate.NewKey()
	}
	c.sender, c.body, c.refusal = h.rules, h.placeBody(h.memory.bodies[0].take(), r, c), cmp.Or(badKey, h.prepare(r, c))
	if c.keyless && c.refusal != nil {
		return nil, c.refusal
	}
	return c, nil
}

func (h *handler) newBody(r *http.Request, c *call) *spool.Body {
	return h.placeBody(new(spool.Body), r, c)
}

func (h *handler) placeBody(body *spool.Body, r *http.Request, c *call) *spool.Body {
	h.room.Place(body, c.root)
	body.Reserve = diskreserve.Bytes(r.Context())
	return body
}

// prepare makes the target and the headers for the upstream, or says why the request cannot pass.
func (h *handler) prepare(r *http.Request, c *call) (err error) {
	if err := h.checkInformed(); err != nil {
		return err
	}
	if err := h.parameters.checkQuery(r.URL.RawQuery); err != nil {
		return err
	}
	if c.target, err = below(h.upstream.URL, r.URL); err != nil {
		return err
	}
	if c.header, err = h.headers.forUpstream(r.Header); err != nil {
		return err
	}
	if c.mayHave(roleMiscounted) {
		if err := h.headers.checkCounts(c.header); err != nil {
			return err
		}
	}
	c.wanted, err = widenRange(r.Method, c.header, h.margin)
	return err
}

// readBody stores the whole body before any permit is opened, and meanwhile checks and digests it.
func (h *handler) readBody(w http.ResponseWriter, r *http.Request, c *call) error {
	if r.ContentLength > MaxBody {
		return errTooLarge
	}
	sum := sha256.New()
	sum.Write(codec.BytesOf(requestLine(r)))
	var parts partsDigest
	if r.ContentLength != 0 {
		buffer := h.buffers.Get().(*[]byte)
		defer h.buffers.Put(buffer)
		u := h.memory.upload.take()
		u.handler, u.w, u.r, u.call, u.renewAt, u.sum = h, w, r, c, spool.Small, sum
		u.tokens = &tokenSearch{isIn: holdsOwnToken(c.effect.Token)}
		body := u.tokens.through(u)
		var bodyErr error
		parts, bodyErr = u.inspect(body, *buffer, h.upstream.Credential)
		// An error is the upload's own, which it keeps.
		for err := error(nil); err == nil && !u.hasEnded; {
			_, err = body.Read(*buffer)
		}
		if u.stopWatching != nil {
			u.stopWatching()
		}
		if u.err != nil {
			return u.err
		}
		if len(r.Trailer) > 0 {
			bodyErr = errTrailers
		} else if u.tokens.found.Load() {
			bodyErr = errOwnTokenInBody
		}
		if c.refusal = cmp.Or(u.fenced, c.refusal, bodyErr); c.refusal == nil {
			c.refusal = h.refresh(c)
		}
	}
	if c.keyless && c.refusal != nil {
		return c.refusal
	}
	c.sender.bind(&c.effect, c)
	header := r.Header
	if !c.mayHave(roleCounts | roleCountsForGood | roleUnknown) {
		header = nil
	}
	c.digests = h.headers.digests(header, sum.Sum(h.memory.digest.take()[:0]), parts)
	c.effect.PayloadDigest = c.digests.present
	return nil
}

// inspect checks the body as what the upstream will be told that it is. It returns a multipart body's digest.
func (u *upload) inspect(body io.Reader, buffer []byte, added *outbound.Credential) (parts partsDigest, err error) {
	if u.secrets.Signs() && u.r.Method == http.MethodPut {
		return parts, nil // An object's content has no parameters, whatever its type.
	}
	header := u.r.Header
	if u.call.refusal == nil {
		header = u.call.header
	}
	owners, _ := added.Sets("Content-Type")
	contentType := cmp.Or(owners, header.Get("Content-Type"))
	scanner, err := u.parameters.scannerFor(contentType)
	if err != nil || scanner == nil && !isMultipart(contentType) {
		return parts, err
	}
	owners, _ = added.Sets("Content-Encoding")
	if encoding := cmp.Or(owners, encodingOf(header)); encoding != "" {
		// A small body can be much work to decode.
		u.checkToken()
		body, err = decoded(encoding, body)
		body = u.tokens.through(body)
	}
	switch err = cmp.Or(err, checkCharset(contentType)); {
	case err != nil:
	case scanner == nil:
		parts.sum, err = digestParts(requestLine(u.r), contentType, body, u.parameters)
		return parts, err
	case isMultipart(contentType):
		parts.isLate = true
		parts.sum, err = checkBothReadings(requestLine(u.r), contentType, body, scanner, u.parameters)
	default:
		_, err = io.CopyBuffer(scanner, body, buffer)
	}
	if _, hasReason := errors.AsType[*reason.Error](err); err != nil && !hasReason {
		err = errUnreadable("it does not decode to 1 GiB or less", "check its Content-Encoding")
	}
	return parts, err
}
