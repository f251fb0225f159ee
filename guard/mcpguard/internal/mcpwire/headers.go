package mcpwire

import (
	"encoding/base64"
	"maps"
	"strconv"
	"strings"
)

// The headers of Streamable HTTP.
const (
	VersionHeader = "Mcp-Protocol-Version"
	SessionHeader = "Mcp-Session-Id"
	MethodHeader  = "Mcp-Method"
	NameHeader    = "Mcp-Name"
	// ParamHeaderPrefix starts the headers that repeat a tool's arguments.
	ParamHeaderPrefix = "Mcp-Param-"
)

const encodedPrefix, encodedSuffix = "=?base64?", "?="

// Name returns what a request is about, which NameHeader repeats, and whether its method has such a thing.
func Name(method string, params Object) (string, bool) {
	switch method {
	case "tools/call", "prompts/get":
		return params.Text("name"), true
	case "resources/read":
		return params.Text("uri"), true
	case "tasks/get", "tasks/update", "tasks/cancel":
		return params.Text("taskId"), true
	}
	return "", false
}

// EncodeHeader returns text as the value of a header.
func EncodeHeader(text string) string {
	plain := text == strings.TrimSpace(text) && !strings.HasPrefix(text, encodedPrefix) &&
		!strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
	if plain {
		return text
	}
	return encodedPrefix + base64.StdEncoding.EncodeToString([]byte(text)) + encodedSuffix
}

// HeaderIs reports whether the value of a header stands for text.
func HeaderIs(value, text string) bool {
	rest, prefixed := strings.CutPrefix(value, encodedPrefix)
	encoded, suffixed := strings.CutSuffix(rest, encodedSuffix)
	if !prefixed || !suffixed {
		return value == text
	}
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	return err == nil && string(decoded) == text
}

// ParamHeaders returns the text of the arguments that a tool's input schema marks with x-mcp-header, by header.
func ParamHeaders(schema, arguments Object) map[string]string {
	texts, properties := map[string]string{}, schema.Object("properties")
	for name, value := range arguments {
		property := properties.Object(name)
		suffix := property.Text("x-mcp-header")
		switch {
		case property == nil:
		case value[0] == '{':
			maps.Copy(texts, ParamHeaders(property, AsObject(value)))
		case suffix == "" || !arguments.Has(name):
		case value[0] == '"':
			texts[ParamHeaderPrefix+suffix] = arguments.Text(name)
		default:
			texts[ParamHeaderPrefix+suffix] = decimal(string(value))
		}
	}
	return texts
}

// decimal writes 42.0 and 4.2e1 as 42, which is how a header has them, and leaves other text alone.
func decimal(text string) string {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || !strings.ContainsAny(text, ".eE") {
		return text
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}
