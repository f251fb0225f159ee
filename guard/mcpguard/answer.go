package mcpguard

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

const storedVersion = 1

// finishedCodes are the protocol's errors that show a server to be done with a call.
// Any other may be a timeout in front of a tool that still runs.
var finishedCodes = []int64{
	jsonrpc.CodeParseError, jsonrpc.CodeInvalidRequest, jsonrpc.CodeMethodNotFound, jsonrpc.CodeInvalidParams,
	mcp.CodeMissingRequiredClientCapabilities, mcp.CodeURLElicitationRequired,
}

// object is JSON whose values stay as they were written. The SDK's types would round large numbers.
type object map[string]json.RawMessage

func (o object) is(name, value string) bool { return string(o[name]) == value }

// answer is the tool server's last word on a call, as a receipt holds it.
type answer struct {
	Version int            `json:"v"`
	Result  object         `json:"result,omitempty"`
	Error   *jsonrpc.Error `json:"error,omitempty"`
	// Omitted says that a note stands in for the server's result.
	Omitted bool `json:"omitted,omitempty"`
}

// readAnswer returns an error unless the response shows that the server is done.
func readAnswer(response *jsonrpc.Response) (*answer, error) {
	if refused, ok := errors.AsType[*jsonrpc.Error](response.Error); ok {
		if !slices.Contains(finishedCodes, refused.Code) {
			return nil, fmt.Errorf("it answered with error %d, %.200q", refused.Code, refused.Message)
		}
		return &answer{Version: storedVersion, Error: refused}, nil
	}
	a := &answer{Version: storedVersion}
	switch {
	case json.Unmarshal(response.Result, &a.Result) != nil || a.Result == nil:
		return nil, errors.New("it gave no result")
	case a.Result.is("resultType", `"input_required"`):
		return note("The tool asked for more input, which the gateway does not pass on.", true), nil
	case a.Result["task"] != nil || a.Result["resultType"] != nil && !a.Result.is("resultType", `"complete"`):
		return nil, errors.New("it answered that the work goes on")
	}
	return a, nil
}

func note(text string, isError bool) *answer {
	// Text always encodes.
	content, _ := json.Marshal([]mcp.Content{&mcp.TextContent{Text: text}})
	return &answer{Version: storedVersion, Omitted: true, Result: object{"content": content, "isError": fmt.Append(nil, isError)}}
}

func (a *answer) stored() []byte {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	// Escaping would make markup count six times towards the limit.
	encoder.SetEscapeHTML(false)
	if encoder.Encode(a) != nil || text.Len() > guard.MaxResult {
		return note("This call was already made, and its result was too large to keep.", a.Error != nil || a.Result.is("isError", "true")).stored()
	}
	return []byte(text.String())
}

func restore(stored []byte) *answer {
	a := new(answer)
	if json.Unmarshal(stored, a) != nil || a.Version != storedVersion || a.Result == nil && a.Error == nil {
		return note("This call was already made, and its result was not kept.", false)
	}
	return a
}

// forAgent returns the answer with the gateway's part of _meta, which the server cannot forge.
func (a *answer) forAgent(meta mcp.Meta) (mcp.Result, error) {
	if a.Error != nil {
		return nil, a.Error
	}
	if a.Omitted {
		meta[metaOmitted] = true
	}
	var theirs object
	if json.Unmarshal(a.Result["_meta"], &theirs) == nil {
		for name, value := range theirs {
			if !strings.HasPrefix(name, metaPrefix) {
				meta[name] = value
			}
		}
	}
	return &result{mcp.ResultBase{Meta: meta}, a.Result}, nil
}

// refusal is a tool's error and not the protocol's, so that the model gets to read it.
func refusal(err error, meta mcp.Meta) mcp.Result {
	detail := rpc.Detail(err)
	meta[metaReason] = detail.Reason
	return &result{mcp.ResultBase{Meta: meta}, note(detail.Reason+": "+detail.Message, true).Result}
}

type result struct {
	mcp.ResultBase
	fields object
}

// MarshalJSON always gives resultType, which new versions of the protocol need and old ones ignore.
func (r *result) MarshalJSON() (_ []byte, err error) {
	if r.fields["_meta"], err = json.Marshal(r.Meta); err != nil {
		return nil, err
	}
	r.fields["resultType"] = json.RawMessage(`"complete"`)
	return json.Marshal(r.fields)
}
