package mcpguard

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// The gateway's names in _meta.
const (
	metaPrefix   = "rootfence/"
	metaToken    = metaPrefix + "token"
	metaKey      = metaPrefix + "key"
	metaAttempt  = metaPrefix + "attempt"
	metaReason   = metaPrefix + "reason"
	metaReceipt  = metaPrefix + "receipt"
	metaOutcome  = metaPrefix + "outcome"
	metaReplayed = metaPrefix + "replayed"
	metaOmitted  = metaPrefix + "omitted"
)

var errNoToken = reason.Unauthenticated.Errorf("the call has no token; send the carrier's in the %s header or as %s in _meta", gate.TokenHeader, metaToken)

func (g *Gateway) callTool(request *mcp.CallToolRequest) (mcp.Result, error) {
	effect, err := readEffect(request.Params, request.Extra.Header)
	if err != nil {
		return refusal(err, mcp.Meta{}), nil
	}
	keyless := effect.Key == ""
	if keyless {
		effect.Key = rand.Text()
	}
	var first *answer
	done, err := g.effects.Do(effect, func(ctx context.Context, attempt guard.Attempt, _ []byte) (result guard.Result, err error) {
		if first, err = g.tools.call(ctx, paramsForServer(request.Params, attempt), attempt); err == nil {
			result.Body = first.stored()
		}
		return result, err
	})
	meta := mcp.Meta{metaKey: effect.Key}
	if done != nil {
		meta[metaReceipt], meta[metaOutcome], meta[metaReplayed] = done.Receipt.Id, done.Receipt.Outcome, done.Replayed
	}
	switch {
	case err != nil && keyless && reason.Of(err).Uncertain():
		// A model reads this, and cannot set a key.
		return refusal(reason.OutcomeUnknown.Errorf("this call may have happened, and it had no key, so calling again may do it twice; "+
			"find out whether it happened first"), meta), nil
	case err != nil:
		return refusal(err, meta), nil
	case done.Replayed:
		first = restore(done.Receipt.Result)
	}
	return first.forAgent(meta)
}

// readEffect prefers _meta, which belongs to one call, to the headers, which often belong to a connection.
func readEffect(params *mcp.CallToolParamsRaw, header http.Header) (effect guard.Effect, err error) {
	if effect.Token, err = metaText(params.Meta, metaToken); err != nil {
		return effect, err
	}
	if effect.Token = cmp.Or(effect.Token, header.Get(gate.TokenHeader)); effect.Token == "" {
		return effect, errNoToken
	}
	if effect.Key, err = metaText(params.Meta, metaKey); err == nil && effect.Key == "" {
		effect.Key, err = gate.Key(header)
	}
	if err := cmp.Or(err, limits.Text("the tool's name", params.Name, limits.Operation)); err != nil {
		return effect, err
	}
	arguments, err := canonical(params.Arguments)
	effect.Operation, effect.Payload = params.Name, append([]byte(params.Name+"\n"), arguments...)
	return effect, err
}

func metaText(meta mcp.Meta, name string) (string, error) {
	text, _ := meta[name].(string)
	if meta[name] != nil && text == "" {
		return "", reason.Invalid.Errorf("%s in _meta is empty or not a string; set it to text, or leave it out", name)
	}
	return text, nil
}

// canonical sorts names and drops spaces, so that a retry that was encoded anew is the same effect.
func canonical(arguments json.RawMessage) ([]byte, error) {
	var object map[string]any
	decoder := json.NewDecoder(bytes.NewReader(arguments))
	decoder.UseNumber()
	if len(arguments) > 0 && decoder.Decode(&object) != nil {
		return nil, reason.Invalid.Errorf("the arguments are not a JSON object; send one")
	}
	if len(object) == 0 {
		return []byte("{}"), nil
	}
	return json.Marshal(object)
}

// paramsForServer drops from _meta what is about the agent's own connection or authority.
func paramsForServer(params *mcp.CallToolParamsRaw, attempt guard.Attempt) *mcp.CallToolParams {
	sent := &mcp.CallToolParams{Name: params.Name, Meta: mcp.Meta{}}
	if len(params.Arguments) > 0 && string(params.Arguments) != "null" {
		sent.Arguments = params.Arguments
	}
	maps.Copy(sent.Meta, params.Meta)
	maps.DeleteFunc(sent.Meta, func(name string, value any) bool {
		text, _ := value.(string)
		return name == "progressToken" || strings.HasPrefix(name, "io.modelcontextprotocol/") ||
			strings.HasPrefix(strings.ToLower(name), metaPrefix) || strings.Contains(text, token.Prefix)
	})
	sent.Meta[metaAttempt] = attempt.ID
	return sent
}
