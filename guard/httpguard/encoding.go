package httpguard

import (
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"

	"github.com/rootfence/rootfence/reason"
)

var (
	charset = regexp.MustCompile(`(?i);\s*charset\*?\s*=\s*([^;]*)`)
	// plainCharset has those that spell ASCII as ASCII, and in no other way.
	plainCharset = regexp.MustCompile(`(?i)^"?(utf-?8|(us-)?ascii|iso-?8859-\d+|latin-?1|windows-125\d)"?\s*$`)
	wideCharset  = regexp.MustCompile(`utf-?(16|32)|ucs|^unicode`)
)

func errUnreadable(why, remedy string) error {
	return reason.Invalid.Errorf("the body must be checked for parameters that change the method or the user, "+
		"and cannot be, since %s; %s", why, remedy)
}

// charsetsIn returns each charset that a Content-Type names. It may leave out UTF-8.
func charsetsIn(contentType string) (named []string) {
	// A regular expression is slow, and nearly every type has no parameter or this one.
	_, parameters, _ := strings.Cut(contentType, ";")
	if parameters == "" || parameters == " charset=utf-8" || parameters == " charset=UTF-8" {
		return nil
	}
	for _, match := range charset.FindAllStringSubmatch(contentType, -1) {
		named = append(named, match[1])
	}
	return named
}

func checkCharset(contentType string) error {
	for _, named := range charsetsIn(contentType) {
		if !plainCharset.MatchString(named) {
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

// isDecodable reports an encoding that decoded takes.
func isDecodable(encoding string) bool {
	return slices.Contains([]string{"gzip", "x-gzip", "deflate"}, encoding)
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

// foreignCharset returns the charset of an answer, if a search of its bytes might miss a secret, and otherwise "".
func foreignCharset(header http.Header) string {
	for _, named := range charsetsIn(strings.Join(header["Content-Type"], ";")) {
		name := strings.ToLower(strings.Trim(named, `"' `))
		if name != "" && name != "binary" && !plainCharset.MatchString(name) {
			return name
		}
	}
	return ""
}

// needsDecoding reports an answer whose bytes are not its text.
func needsDecoding(header http.Header) bool {
	return encodingOf(header) != "" || foreignCharset(header) != ""
}

// searchable returns an answer's content in a form in which a secret is spelled as ASCII.
func searchable(a *answer) (io.Reader, error) {
	open := func() (io.Reader, error) {
		if encoding := encodingOf(a.header); encoding != "" {
			return decoded(encoding, a.body.Reader())
		}
		return a.body.Reader(), nil
	}
	content, err := open()
	name := foreignCharset(a.header)
	if err != nil || name == "" {
		return content, err
	}
	known, _ := ianaindex.IANA.Encoding(name)
	switch {
	case wideCharset.MatchString(name):
		// Servers disagree about the order of bytes in UTF-16 and UTF-32. In either, ASCII is itself between zeros.
		return withoutZeros{content}, nil
	case known != nil:
		return known.NewDecoder().Reader(content), nil
	}
	// A charset that cannot be decoded spells letters and digits as ASCII does, as a wide one does, or as EBCDIC does.
	again, err := open()
	return io.MultiReader(withoutZeros{content}, charmap.CodePage037.NewDecoder().Reader(again)), err
}

type withoutZeros struct{ io.Reader }

func (r withoutZeros) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	return len(slices.DeleteFunc(p[:n], func(b byte) bool { return b == 0 })), err
}
