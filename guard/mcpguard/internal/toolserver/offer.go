package toolserver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// maxPages bounds the list of tools, which is also bounded in bytes by mcpwire.MaxMessage.
const maxPages = 1000

// Offer is what the server last said about itself. The gateway answers callers
// with no token from it, so that they never reach the server. It is not changed once made.
type Offer struct {
	// Discovered and Initialized are the results of server/discover and initialize. One of them may be nil.
	Discovered, Initialized mcpwire.Object
	// PrivateSessions means that the server gives sessions ids, so that each agent can have one of its own.
	PrivateSessions bool
	// Stdio means that agents share a process, whose log messages are for none of them.
	Stdio bool
	// Pages has the results of tools/list by their cursors, the first under "". It is nil if the server has no tools.
	Pages map[string]json.RawMessage

	// schemas has the input schemas that want arguments in headers, by their tools' names.
	schemas map[string]mcpwire.Object
}

// Cacheable has the fields that the stateless protocol wants in lists and resources, for a server that gave none.
var Cacheable = mcpwire.Fields{"resultType": "complete", "ttlMs": 0, "cacheScope": "private"}

// ParamHeaders returns the text of each header that the params of a stateless tools/call are repeated in.
func (o *Offer) ParamHeaders(params mcpwire.Object) map[string]string {
	schema := o.schemas[params.Text("name")]
	if schema == nil {
		return nil
	}
	return mcpwire.ParamHeaders(schema, params.Object("arguments"))
}

// withTools returns the offer with the server's present list of tools.
func (o Offer) withTools(ctx context.Context, c *conn) (*Offer, error) {
	o.Pages, o.schemas = map[string]json.RawMessage{}, map[string]mcpwire.Object{}
	// The server's cursor for a page is in params. Agents get the same, unless that is empty.
	params, cursor, size := mcpwire.Fields{}, "", 0
	names := map[string]bool{}
	// ifMore is the last page as it is served if its empty cursor turns out to lead to more tools.
	var last string
	var ifMore json.RawMessage
	for len(o.Pages) < maxPages && size <= mcpwire.MaxMessage && o.Pages[cursor] == nil {
		reply, err := c.call(ctx, ownRequest("tools/list", params))
		if cursor == "" && reply.Response.Object("error").Int("code") == mcpwire.CodeMethodNotFound {
			o.Pages = nil
			return &o, nil
		}
		if ifMore != nil && reply.Response.Object("error").Int("code") == mcpwire.CodeInvalidParams {
			return &o, nil
		}
		page, err := resultOf(reply, err)
		if err != nil {
			return nil, fmt.Errorf("listing its tools: %w", err)
		}
		var tools []mcpwire.Object
		if json.Unmarshal(page["tools"], &tools) != nil {
			return nil, fmt.Errorf("its list of tools is %.200q", reply.Text.Bytes)
		}
		known := len(names)
		for _, tool := range tools {
			names[tool.Text("name")] = true
			if bytes.Contains(tool["inputSchema"], []byte("x-mcp-header")) {
				o.schemas[tool.Text("name")] = tool.Object("inputSchema")
			}
		}
		if ifMore != nil {
			if len(names) == known {
				return &o, nil
			}
			o.Pages[last], ifMore = ifMore, nil
		}
		page = page.WithDefaults(Cacheable)
		next, isEnd := page.Text("nextCursor"), !page.Has("nextCursor")
		params["cursor"] = next
		if next == "" {
			// An empty cursor is a real one in the stateless protocol, and means the end at many servers.
			// Only asking tells which. A client that sent it back would get the first page for ever.
			delete(page, "nextCursor")
			isEnd = isEnd || c.version != mcpwire.Stateless
			next = fmt.Sprint("rootfence/page/", len(o.Pages)+1)
			last, ifMore = cursor, mcpwire.Encode(page.With(mcpwire.Fields{"nextCursor": next}))
		}
		o.Pages[cursor] = mcpwire.Encode(page)
		if isEnd {
			return &o, nil
		}
		size, cursor = size+len(o.Pages[cursor]), next
	}
	return nil, fmt.Errorf("its list of tools does not end within %d pages and %d bytes", maxPages, mcpwire.MaxMessage)
}
