package httpguard

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

// Ledgers hold these digests, so they must never change. A plain request's is the SHA-256 of its line and its body.
// The others begin with a line break, which no request line does.

// requestLine is how a digest begins. Neither a method nor a target can hold a space or a line break.
func requestLine(r *http.Request) string { return r.Method + " " + r.URL.RequestURI() + "\n" }

// digestWithHeaders adds to a digest the headers that change what its request means.
func digestWithHeaders(digest []byte, meaningful http.Header) []byte {
	sum := sha256.New()
	fmt.Fprintf(sum, "\nheaders\n%x\n", digest)
	// A hash takes any write.
	_ = meaningful.Write(sum)
	return sum.Sum(nil)
}

func isMultipart(contentType string) bool {
	const prefix = "multipart/"
	return len(contentType) > len(prefix) && strings.EqualFold(contentType[:len(prefix)], prefix)
}

// digestParts returns a digest of the request line and of each part's headers and content. It leaves out the
// boundary, which clients draw anew for each retry. It checks each part's name, too.
func digestParts(line, contentType string, body io.Reader, rules parameterRules) ([]byte, error) {
	mediaType, options, err := mime.ParseMediaType(contentType)
	if err != nil {
		return nil, errBadMultipart(err)
	}
	if !hasOneBoundary(contentType) {
		return nil, errUnreadable("its Content-Type could name two boundaries", `write "boundary=" once`)
	}
	sum, content := sha256.New(), sha256.New()
	fmt.Fprintf(sum, "\n%s\n%s", mediaType, line)
	buffer := make([]byte, bufferSize)
	for parts := multipart.NewReader(body, options["boundary"]); ; {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a body that ends too soon.
			return sum.Sum(nil), nil
		} else if err != nil {
			return nil, errBadMultipart(err)
		}
		// Some servers take a name with any disposition.
		for _, value := range part.Header["Content-Disposition"] {
			_, disposition, err := mime.ParseMediaType(value)
			if err != nil {
				return nil, errUnreadable("a part's Content-Disposition is malformed", "put its name in quotes, once")
			}
			if err := rules.check(disposition["name"]); err != nil {
				return nil, err
			}
		}
		content.Reset()
		_, err = io.CopyBuffer(content, part, buffer)
		if err = errors.Join(err, http.Header(part.Header).Write(sum)); err != nil {
			return nil, errBadMultipart(err)
		}
		fmt.Fprintf(sum, "\r\n%x\n", content.Sum(nil))
	}
}

var (
	// beforeBoundary is the text before a parameter's name, outside any quotes.
	beforeBoundary = regexp.MustCompile(`^(?:[^"]|"(?:[^"\\]|\\.)*")*;\s*$`)
	boundaryName   = regexp.MustCompile(`(?i)boundary[*\d\s]*=`)
)

// hasOneBoundary is false if servers could differ. PHP takes the first "boundary" anywhere, and Rack the last.
func hasOneBoundary(contentType string) bool {
	names := boundaryName.FindAllStringIndex(contentType, -1)
	if len(names) != 1 {
		return len(names) == 0
	}
	at := names[0][0]
	// PHP looks for the word in lower case first.
	inLowerCase := strings.Index(contentType, "boundary")
	return beforeBoundary.MatchString(contentType[:at]) && (inLowerCase < 0 || inLowerCase == at) &&
		!strings.Contains(strings.ToLower(contentType[:at]), "boundary")
}

func errBadMultipart(cause error) error {
	return reason.Invalid.Errorf("the body is not the multipart that its Content-Type names (%.200v); "+
		"send the boundary that the body uses", cause)
}
