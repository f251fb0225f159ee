package httpguard

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// An agent has uploadTimeout for each uploadStep bytes of a large body.
const (
	uploadStep    = 256 << 10
	uploadTimeout = 30 * time.Second
)

var (
	errNoToken = reason.Unauthenticated.Errorf("the request needs one %s header; send the carrier's token in it",
		gate.TokenHeader)
	errTooLarge = reason.TooLarge.Errorf("the body has more than %d bytes; send less", MaxBody)
	errTrailers = reason.Invalid.Errorf("the request has trailers, which this proxy does not pass; send headers")
)

// call is an agent's request, whole and checked.
type call struct {
	effect guard.Effect
	root   ident.Slot
	// keyless says that the key was made up here, so that nobody will ask for a replay.
	keyless bool
	method  string
	// target is the upstream's URL.
	target *url.URL
	header http.Header
	body   *spool.Body
	// wanted is the agent's Range, if the upstream is asked for a wider one.
	wanted *byteRange
	// multipart says that the digest is one of parts.
	multipart bool
	// refusal is why the request must not be sent. Its key may still have an answer to
	// replay, from a time when the owner's settings or the program let the request pass.
	refusal error
}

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
	if err != nil {
		return nil, err
	}
	c := &call{root: parsed.Carrier.Home(), keyless: key == "", method: r.Method}
	c.effect = guard.Effect{
		Token: tokens[0], Key: key, Read: guard.IsReadMethod(r.Method), Voidable: h.Resolver != nil,
		// The query stays out of the ledger, since it may hold personal data.
		Operation: r.Method + " " + r.URL.EscapedPath(),
	}
	if c.keyless {
		c.effect.Key, c.effect.VoidScope = rand.Text(), keylessScope
	}
	c.body, c.refusal = h.room.NewBody(c.root), h.prepare(r, c)
	if c.keyless && c.refusal != nil {
		return nil, c.refusal
	}
	return c, nil
}

// prepare makes the target and the headers for the upstream, or says why the request cannot pass.
func (h *handler) prepare(r *http.Request, c *call) (err error) {
	if err := h.parameters.checkQuery(r.URL.RawQuery); err != nil {
		return err
	}
	if c.target, err = below(h.upstream.URL, r.URL); err != nil {
		return err
	}
	if c.header, err = h.headers.forUpstream(r.Header); err != nil {
		return err
	}
	c.wanted, err = widenRange(r.Method, c.header, h.margin)
	return err
}

// readBody stores the whole body before any permit is opened, and then checks and digests it.
func (h *handler) readBody(w http.ResponseWriter, r *http.Request, c *call) (err error) {
	if err := h.storeBody(w, r, c); err != nil {
		return err
	}
	if len(r.Trailer) > 0 {
		c.refusal = errTrailers
	}
	// The body is checked as the type that the upstream will be told.
	contentType := r.Header.Get("Content-Type")
	if c.refusal == nil {
		owners, _ := h.upstream.Sets("Content-Type")
		contentType = cmp.Or(owners, c.header.Get("Content-Type"))
	}
	var bodyErr error
	if isMultipart(contentType) && c.body.Size() > 0 {
		c.effect.PayloadDigest, bodyErr = digestParts(requestLine(r), contentType, c.body.Reader(), h.parameters)
		c.multipart = bodyErr == nil
	} else {
		bodyErr = h.parameters.checkBody(contentType, c.body.Reader())
	}
	c.refusal = cmp.Or(c.refusal, bodyErr)
	if c.keyless && c.refusal != nil {
		return c.refusal
	}
	if !c.multipart {
		c.effect.PayloadDigest, err = digestBytes(requestLine(r), c.body.Reader())
	}
	return err
}

func (h *handler) storeBody(w http.ResponseWriter, r *http.Request, c *call) error {
	if r.ContentLength > MaxBody {
		return errTooLarge
	}
	if r.ContentLength == 0 {
		return nil
	}
	buffer := h.buffers.Get().(*[]byte)
	defer h.buffers.Put(buffer)
	for step := int64(spool.Small); ; step = uploadStep {
		n, err := io.CopyBuffer(c.body, io.LimitReader(r.Body, step), *buffer)
		switch {
		case errors.Is(err, spool.ErrTooLarge):
			return errTooLarge
		case errors.Is(err, spool.ErrNoRoom):
			return reason.Overloaded.Errorf("the request was not sent, since %v; send fewer large bodies at once", err)
		case err != nil:
			return reason.Invalid.Errorf("the body did not arrive whole (%v); send it again", err)
		case n < step:
			return nil
		case step == spool.Small:
			// Room is shared out by root, so a caller must prove its root before it takes any.
			if err := h.guard.Authenticate(r.Context(), c.effect.Token); err != nil {
				return err
			}
		}
		// A server that has no deadlines sets no limit.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
	}
}
