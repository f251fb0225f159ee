// Package secreturl spells a URL for a log, an export or the archive, where it must hold no secret.
package secreturl

import (
	"net/url"
	"regexp"
	"strings"
)

// Hidden stands where something was left out.
const Hidden = "HIDDEN"

// plainSegment is a short word or a version. Some APIs have their key in the path, and no key looks like these.
var plainSegment = regexp.MustCompile(`^([a-z_.-]{0,11}|v?\d{1,3}(\.\d{1,2})?((alpha|beta)\d?)?)$`)

// HideQuery is for a path that has fields in it, or a header's name.
func HideQuery(path string) string {
	if before, _, hasQuery := strings.Cut(path, "?"); hasQuery {
		return before + "?" + Hidden
	}
	return path
}

// Hide returns the address with Hidden in place of its user, its query, and each segment of its path that
// could be a key. An address with none of those is returned as it is.
func Hide(address string) string {
	if !strings.ContainsAny(address, "/?@") {
		return address // Such as HOST:PORT.
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return Hidden
	}
	shown := url.URL{Scheme: u.Scheme, Host: u.Host}
	if u.User != nil {
		shown.User = url.User(Hidden)
	}
	if u.RawQuery != "" {
		shown.RawQuery = Hidden
	}
	segments := strings.Split(u.EscapedPath(), "/")
	for i, segment := range segments {
		if !plainSegment.MatchString(segment) {
			segments[i] = Hidden
		}
	}
	shown.Path = strings.Join(segments, "/")
	return shown.String()
}
