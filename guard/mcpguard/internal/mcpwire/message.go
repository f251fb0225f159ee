// Package mcpwire reads and writes MCP's messages without decoding their values.
//
// A value stays the JSON text that it came as, so large integers, exact decimals and unknown fields survive.
package mcpwire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	// These pass over a long value several times faster than encoding/json.
	"github.com/go-json-experiment/json/jsontext"
	fastjson "github.com/go-json-experiment/json/v1"
)

// Stateless is the protocol version that has no sessions.
const Stateless = "2026-07-28"

// SessionVersions are the protocol versions that begin with an initialize request, the newest first.
var SessionVersions = []string{"2025-11-25", "2025-06-18", "2025-03-26", "2024-11-05"}

// The protocol's names in _meta.
const (
	MetaPrefix       = "io.modelcontextprotocol/"
	MetaVersion      = MetaPrefix + "protocolVersion"
	MetaCapabilities = MetaPrefix + "clientCapabilities"
	MetaClient       = MetaPrefix + "clientInfo"
	MetaServer       = MetaPrefix + "serverInfo"
	MetaLogLevel     = MetaPrefix + "logLevel"
	MetaSubscription = MetaPrefix + "subscriptionId"
	MetaRelatedTask  = MetaPrefix + "related-task"
	// TasksExtension is the name of that extension among capabilities.
	TasksExtension = MetaPrefix + "tasks"
)

// The codes of JSON-RPC errors.
const (
	CodeParseError         = -32700
	CodeInvalidRequest     = -32600
	CodeMethodNotFound     = -32601
	CodeInvalidParams      = -32602
	CodeInternalError      = -32603
	CodeHeaderMismatch     = -32020
	CodeMissingCapability  = -32021
	CodeUnsupportedVersion = -32022
)

// ListChanges maps each notification of a changed list to the name under which a client subscribes to it.
var ListChanges = map[string]string{
	ToolsChanged:                           "toolsListChanged",
	"notifications/prompts/list_changed":   "promptsListChanged",
	"notifications/resources/list_changed": "resourcesListChanged",
}

// ToolsChanged is the notification that the list of tools has changed.
const ToolsChanged = "notifications/tools/list_changed"

// Object is a JSON object whose values stay as they were written. A nil Object is absent, and reads as empty.
type Object map[string]json.RawMessage

// Fields is an object that the gateway makes up.
type Fields map[string]any

// Object encodes each field.
func (f Fields) Object() Object {
	o := make(Object, len(f))
	for name, value := range f {
		o[name] = Encode(value)
	}
	return o
}

// AsObject returns nil unless the text is a JSON object.
func AsObject(text []byte) Object {
	var o Object
	if fastjson.Unmarshal(text, &o) != nil {
		return nil
	}
	return o
}

// Encode writes a value on one line, and adds no escapes. It panics on a value that JSON cannot hold.
func Encode(value any) json.RawMessage {
	switch written := value.(type) {
	case json.RawMessage:
		return appendCompact(nil, written)
	case Object:
		return written.encode()
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(fmt.Sprint("mcpwire: ", err))
	}
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}

func (o Object) encode() []byte {
	if o == nil {
		return []byte("null")
	}
	text := []byte{'{'}
	for i, name := range slices.Sorted(maps.Keys(o)) {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendCompact(append(append(text, Encode(name)...), ':'), o[name])
	}
	return append(text, '}')
}

func appendCompact(text []byte, value json.RawMessage) []byte {
	if value == nil {
		return append(text, "null"...)
	}
	text, err := jsontext.AppendFormat(text, []byte(value),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true))
	if err != nil {
		panic(fmt.Sprint("mcpwire: ", err))
	}
	return text
}

// Has reports whether a member is there and is not null.
func (o Object) Has(name string) bool { return o[name] != nil && string(o[name]) != "null" }

// True reports whether a member is true.
func (o Object) True(name string) bool { return string(o[name]) == "true" }

// Object returns a member, or nil if it is no object.
func (o Object) Object(name string) Object { return AsObject(o[name]) }

// Text returns a member, or "" if it is no string.
func (o Object) Text(name string) (text string) {
	_ = json.Unmarshal(o[name], &text)
	return text
}

// Int returns a member, or 0 if it is no integer.
func (o Object) Int(name string) (n int64) {
	_ = json.Unmarshal(o[name], &n)
	return n
}

// With returns a copy in which the fields are set.
func (o Object) With(fields Fields) Object {
	changed := make(Object, len(o)+len(fields))
	maps.Copy(changed, o)
	maps.Copy(changed, fields.Object())
	return changed
}

// WithDefaults returns a copy in which those of the fields that it lacks are set.
func (o Object) WithDefaults(fields Fields) Object {
	changed := fields.Object()
	maps.Copy(changed, o)
	return changed
}

// Only returns a copy with no members but these.
func (o Object) Only(names ...string) Object {
	kept := Object{}
	for _, name := range names {
		if o.Has(name) {
			kept[name] = o[name]
		}
	}
	return kept
}

// WithoutPrefix returns a copy without the members whose names start with the lower-case prefix, in any case.
func (o Object) WithoutPrefix(prefix string) Object {
	kept := o.With(nil)
	maps.DeleteFunc(kept, func(name string, _ json.RawMessage) bool {
		return strings.HasPrefix(strings.ToLower(name), prefix)
	})
	return kept
}

// Method returns the method of a request or a notification.
func (o Object) Method() string { return o.Text("method") }

// IsRequest reports whether a message wants a response.
func (o Object) IsRequest() bool { return o.Has("method") && o.Has("id") }

// IsResponse reports whether a message has a result, even a null one, or an error.
func (o Object) IsResponse() bool { return !o.Has("method") && (o["result"] != nil || o.Has("error")) }

// Notification returns a message that wants no response.
func Notification(method string, params Object) Object {
	return Fields{"jsonrpc": "2.0", "method": method, "params": params.With(nil)}.Object()
}

// Success returns a response that still lacks its id.
func Success(result any) Object { return Fields{"jsonrpc": "2.0", "result": result}.Object() }

// Failure returns an error response that still lacks its id. data may be nil.
func Failure(code int64, message string, data Fields) Object {
	failure := Fields{"code": code, "message": message}
	if data != nil {
		failure["data"] = data
	}
	return Fields{"jsonrpc": "2.0", "error": failure}.Object()
}
