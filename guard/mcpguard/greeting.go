package mcpguard

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"slices"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/reason"
)

// maxSessionID bounds a session's id, which holds the client's capabilities.
const maxSessionID = 1024

var (
	supportedVersions = append([]string{mcpwire.Stateless}, mcpwire.SessionVersions...)
	// askable are the capabilities that a server learns of a session. Roots are
	// not among them, since a server may take them as leave to reach those folders.
	askable = []string{"sampling", "elicitation"}
)

// newSession returns an id that holds what a session has agreed, so that beginning one costs no memory.
func newSession(version string, capabilities mcpwire.Object, stamp toolserver.Stamp) string {
	state := mcpwire.Fields{
		"nonce": rand.Text(), "version": version, "capabilities": capabilities.Only(askable...),
		"run": stamp.Run, "number": stamp.Number,
	}
	id := base64.RawURLEncoding.EncodeToString(mcpwire.Encode(state))
	if len(id) > maxSessionID {
		return newSession(version, nil, stamp)
	}
	return id
}

// readSession returns the client of a request, without its carrier. It reports false for an id that no gateway made.
func readSession(header http.Header) (toolserver.Client, bool) {
	id := header.Get(mcpwire.SessionHeader)
	if id == "" || header.Get(mcpwire.VersionHeader) == mcpwire.Stateless {
		return toolserver.Client{Version: mcpwire.SessionVersions[0]}, true
	}
	text, err := base64.RawURLEncoding.DecodeString(id)
	state := mcpwire.AsObject(text)
	client := toolserver.Client{
		Agent: toolserver.Agent{Session: id}, Version: state.Text("version"),
		Capabilities: state.Object("capabilities").Only(askable...),
		Stamp:        toolserver.Stamp{Run: state.Text("run"), Number: uint64(state.Int("number"))},
	}
	return client, err == nil && len(id) <= maxSessionID && slices.Contains(mcpwire.SessionVersions, client.Version)
}

// greeting returns the server's answer to the handshake of the protocol version in which an agent's calls reach it.
func greeting(offer *toolserver.Offer, stateless bool) mcpwire.Object {
	if offer.Initialized == nil || stateless && offer.Discovered != nil {
		return offer.Discovered
	}
	return offer.Initialized
}

func serverInfo(greeted mcpwire.Object) mcpwire.Object {
	info := greeted.Object("serverInfo")
	if info == nil {
		info = greeted.Object("_meta").Object(mcpwire.MetaServer)
	}
	return info.WithDefaults(mcpwire.Fields{"name": "rootfence", "version": "1"})
}

// capabilities returns those of the server that work through the gateway.
func capabilities(offer *toolserver.Offer, stateless bool) mcpwire.Object {
	theirs := greeting(offer, stateless).Object("capabilities")
	passed := theirs.Only("tools", "prompts", "resources", "completions")
	drop := func(capability, part string) {
		if parts := passed.Object(capability); parts != nil {
			delete(parts, part)
			passed[capability] = mcpwire.Encode(parts)
		}
	}
	if stateless && offer.Discovered != nil && theirs.Has("extensions") {
		passed["extensions"] = mcpwire.Encode(theirs.Object("extensions").Only(mcpwire.TasksExtension))
	}
	if !stateless && offer.Initialized != nil && theirs.Has("tasks") {
		passed["tasks"] = theirs["tasks"]
	}
	if theirs.Has("logging") && (offer.PrivateSessions || stateless && !offer.Stdio) {
		passed["logging"] = theirs["logging"]
	}
	if stateless || !offer.PrivateSessions {
		drop("resources", "subscribe")
	}
	return passed
}

func initialize(
	offer *toolserver.Offer, stamp toolserver.Stamp, params mcpwire.Object,
) (result mcpwire.Object, session string) {
	greeted := greeting(offer, false)
	version := greeted.Text("protocolVersion")
	if version == "" {
		version = mcpwire.SessionVersions[0]
	}
	if asked := params.Text("protocolVersion"); slices.Contains(mcpwire.SessionVersions, asked) {
		version = min(version, asked)
	}
	return greeted.Only("instructions").With(mcpwire.Fields{
		"protocolVersion": version, "capabilities": capabilities(offer, false), "serverInfo": serverInfo(greeted),
	}), newSession(version, params.Object("capabilities"), stamp)
}

func discover(offer *toolserver.Offer) mcpwire.Object {
	greeted := greeting(offer, true)
	return greeted.Only("instructions").With(toolserver.Cacheable).With(mcpwire.Fields{
		"supportedVersions": supportedVersions, "capabilities": capabilities(offer, true),
		"_meta": mcpwire.Fields{mcpwire.MetaServer: serverInfo(greeted)},
	})
}

func (g *Gateway) listTools(out *responder, q *request, offer *toolserver.Offer) {
	switch page := offer.Pages[q.params.Text("cursor")]; {
	case offer.Pages == nil:
		out.respond(mcpwire.Failure(mcpwire.CodeMethodNotFound, "the server has no tools", nil))
	case page == nil:
		out.respond(mcpwire.Failure(mcpwire.CodeInvalidParams, "the cursor is unknown; list from the first page", nil))
	default:
		g.respondFromOffer(out, q, offer, page)
	}
}

// respondFromOffer gives a result that was made from the gateway's own handshake with the server.
func (g *Gateway) respondFromOffer(out *responder, q *request, offer *toolserver.Offer, result []byte) {
	if masked, err := g.server.MaskAgain(offer, result); err != nil {
		out.respond(refusal(q, reason.Unavailable.Errorf("the server's answer is withheld: %v", err), mcpwire.Fields{}))
	} else {
		out.respondShared(masked)
	}
}
