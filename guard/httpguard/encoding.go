package httpguard

import (
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

var (
	charset = regexp.MustCompile(`(?i);\s*charset\*?\s*=\s*([^;]*)`)
	// plainCharset has those that spell ASCII as ASCII, and in no other way.
	plainCharset = regexp.MustCompile(`(?i)^"?(utf-?8|(us-)?ascii|iso-?8859-\d+|latin-?1|windows-125\d)"?\s*$`)
)

func errUnreadable(why, remedy string) error {
	return reason.Invalid.Errorf("the body must be checked for parameters that change the method or the user, "+
		"and cannot be, since %s; %s", why, remedy)
}

func checkCharset(contentType string) error {
	for _, match := range charset.FindAllStringSubmatch(contentType, -1) {
		if !plainCharset.MatchString(match[1]) {
			return errUnreadable("of its charset", "send UTF-8")
		}
	}
	return nil
}

// encodingOf returns "" for a body that is not compressed.
func encodingOf(header http.Header) string {
	encoding := strings.ToLower(strings.Join(header["Content-Encoding"], ","))
	if encoding == "identity" {
		return ""
	}
	return encoding
}

// decoded returns a body as its reader will see it. Reading fails beyond MaxBody.
func decoded(encoding string, body io.Reader) (content io.ReadCloser, err error) {
	switch encoding {
	case "gzip", "x-gzip":
		content, err = gzip.NewReader(body)
	case "deflate":
		content, err = zlib.NewReader(body)
	default:
		return nil, errUnreadable("of its Content-Encoding", "send it as it is, or with gzip or deflate")
	}
	return http.MaxBytesReader(nil, content, MaxBody), err
}
