// Package callpattern is the one language for naming calls: "POST /v1/mail/*", "* /v1/models" and "tool:read_*".
//
// A call is written as its permit's operation is: a method, a space and a percent-encoded path, or "tool:" and a name.
// In a path, "*" stands for any text within one segment, and at the end for all the rest. Case counts.
// A last "*" that is a whole segment needs some text, except in the path "/*".
//
// A match always grants something, so in doubt there is none: servers disagree about some paths, and such a path
// matches only if it does by each reading.
package callpattern

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

const (
	// ToolPrefix begins the call of an MCP tool, and a pattern for such calls.
	ToolPrefix = "tool:"
	// MaxLength bounds a pattern, in bytes.
	MaxLength = 200
	// MaxCount bounds the patterns of one list.
	MaxCount = 64
	// maxDecodings is how many layers of percent-encoding a path may have.
	maxDecodings = 3
)

var (
	wellFormed = regexp.MustCompile(`^(tool:[!-~]+|([A-Z][A-Z-]*|\*) /[!-~]*)$`)
	escape     = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// Parse checks a pattern as a person wrote it, and returns the spelling that is stored and matched.
func Parse(text string) (string, error) {
	pattern := strings.TrimSpace(text)
	if words := strings.Fields(pattern); len(words) == 2 && !strings.HasPrefix(pattern, ToolPrefix) {
		pattern = strings.ToUpper(words[0]) + " " + words[1]
	}
	problem := ""
	switch _, path, isRequest := strings.Cut(pattern, " "); {
	case len(pattern) > MaxLength:
		return "", reason.Invalid.Errorf("the pattern %.60q has %d bytes; write at most %d",
			text, len(pattern), MaxLength)
	case !wellFormed.MatchString(pattern):
		problem = "is not a method and a path, or a tool, in ASCII"
	case strings.Contains(pattern, ","):
		problem = "has a comma; give each pattern by itself, and write a comma in a path as %2C"
	case strings.Contains(pattern, "**"):
		problem = `has "**"; one "*" at the end takes all the rest`
	case isRequest && strings.ContainsAny(path, "?#{}"):
		problem = `has one of "?#{}"; a query is not matched, and "*" stands for an id`
	case isRequest && !Matches(pattern, pattern):
		problem = `has a "." or ".." segment, or bad percent-encoding`
	default:
		return pattern, nil
	}
	return "", reason.Invalid.Errorf(`the pattern %.60q %s. Examples: "POST /v1/mail/*", "tool:read_*"`, text, problem)
}

// ParseAll is Parse for a list, which it returns sorted and without repeats.
func ParseAll(texts []string) (patterns []string, err error) {
	for _, text := range texts {
		pattern, err := Parse(text)
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
	}
	slices.Sort(patterns)
	if patterns = slices.Compact(patterns); len(patterns) > MaxCount {
		return nil, reason.Invalid.Errorf(`there are %d patterns; give at most %d, with "*" for what they share`,
			len(patterns), MaxCount)
	}
	return patterns, nil
}

// IsRequest reports whether the text has the form of a method and a path.
func IsRequest(text string) bool { return strings.Contains(text, " /") }

// Find returns the first of the parsed patterns that matches the call, or "".
func Find(patterns []string, call string) string {
	for _, pattern := range patterns {
		if Matches(pattern, call) {
			return pattern
		}
	}
	return ""
}

// Matches reports whether a parsed pattern matches the call, which must not have been shortened.
func Matches(pattern, call string) bool {
	if strings.HasPrefix(pattern, ToolPrefix) {
		return glob(pattern, call)
	}
	wantedMethod, wantedPath, _ := strings.Cut(pattern, " ")
	method, path, _ := strings.Cut(call, " ")
	if wantedMethod != method && (wantedMethod != "*" || strings.HasPrefix(call, ToolPrefix)) {
		return false
	}
	return matchesPath(strictly(wantedPath), strictly(path)) && matchesPath(loosely(wantedPath), loosely(path))
}

// strictly returns a path's segments as RFC 3986 reads them, or nil.
func strictly(path string) []string {
	segments := strings.Split(path, "/")
	for i, segment := range segments {
		var err error
		if segments[i], err = url.PathUnescape(segment); err != nil {
			return nil
		}
	}
	return segments
}

// loosely returns them as the most careless server does, or nil if they could lead to a parent.
func loosely(path string) []string {
	for layers := 0; strings.Contains(path, "%") && escape.MatchString(path); layers++ {
		if layers == maxDecodings {
			return nil
		}
		path = escape.ReplaceAllStringFunc(path, func(code string) string {
			decoded, _ := url.PathUnescape(code)
			return decoded
		})
	}
	if end := strings.IndexAny(path, "?#\x00"); end >= 0 {
		path = path[:end]
	}
	segments := strings.Split(strings.ReplaceAll(path, `\`, "/"), "/")
	for i, segment := range segments {
		segments[i], _, _ = strings.Cut(segment, ";")
		if strings.Contains(segments[i], ".") && strings.Trim(segments[i], ". ") == "" {
			return nil
		}
	}
	return segments
}

func matchesPath(wanted, segments []string) bool {
	last := len(wanted) - 1
	if last < 0 || len(segments) <= last || len(segments) > len(wanted) && !strings.HasSuffix(wanted[last], "*") {
		return false
	}
	// Many servers drop a last slash, and would serve "/orders/" as "/orders", which "/orders/*" does not match.
	if wanted[last] == "*" && last > 1 && strings.TrimSpace(strings.Join(segments[last:], "")) == "" {
		return false
	}
	for i := range wanted {
		// Some servers drop an empty segment, which would move the others.
		dropped := i < last && segments[i] == "" && wanted[i] != ""
		if dropped || !glob(wanted[i], segments[i]) {
			return false
		}
	}
	return true
}

// glob takes each "*" of the pattern for any text.
func glob(pattern, text string) bool {
	first, rest, more := strings.Cut(pattern, "*")
	text, ok := strings.CutPrefix(text, first)
	if !ok || !more {
		return ok && text == ""
	}
	for {
		var part string
		if part, rest, more = strings.Cut(rest, "*"); !more {
			return strings.HasSuffix(text, part)
		}
		if _, text, ok = strings.Cut(text, part); !ok {
			return false
		}
	}
}
