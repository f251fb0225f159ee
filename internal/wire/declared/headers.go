package declared

import (
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

const (
	notSentPrefix             = "not-sent-header="
	headerLetters             = "abcdefghijklmnopqrstuvwxyz0123456789-"
	maxHeaders, maxHeaderName = 8, 64
)

// NotSent returns the name of the declaration by which an intermediary's answer says that it sent nothing on, or "".
func NotSent(d *apiv1.Declarations, status int, values func(header string) []string) string {
	for _, header := range d.GetNotSentHeaders() {
		if status >= 500 && slices.Equal(values(header), []string{"1"}) {
			return notSentPrefix + header
		}
	}
	return ""
}

// NamesNotSent reports whether NotSent made the name.
func NamesNotSent(name string) bool { return strings.HasPrefix(name, notSentPrefix) }

// parseHeaders returns the names in lower case, sorted and distinct.
func parseHeaders(given []string) (headers []string, err error) {
	for _, header := range given {
		name := strings.ToLower(header)
		if name == "" || len(name) > maxHeaderName || strings.Trim(name, headerLetters) != "" {
			return nil, reason.Invalid.Errorf("%.80q is not a header's name; "+
				"use up to %d letters, digits and hyphens, such as X-Not-Sent", header, maxHeaderName)
		}
		headers = append(headers, name)
	}
	slices.Sort(headers)
	if headers = slices.Compact(headers); len(headers) > maxHeaders {
		return nil, reason.Invalid.Errorf("%d headers are declared; declare at most %d", len(headers), maxHeaders)
	}
	return headers, nil
}
