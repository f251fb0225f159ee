package httpguard

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

// requestLine is how a digest begins. Neither a method nor a target can hold a space or a line break.
func requestLine(r *http.Request) string { return r.Method + " " + r.URL.RequestURI() + "\n" }

// digestBytes returns the SHA-256 of the request line and the body. Ledgers hold these, so it must never change.
func digestBytes(line string, body io.Reader) ([]byte, error) {
	sum := sha256.New()
	sum.Write([]byte(line))
	_, err := io.Copy(sum, body)
	return sum.Sum(nil), err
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
	sum, content := sha256.New(), sha256.New()
	// No request line begins with a line break, so digestBytes never digests the same text.
	fmt.Fprintf(sum, "\n%s\n%s", mediaType, line)
	buffer := make([]byte, 32<<10)
	for parts := multipart.NewReader(body, options["boundary"]); ; {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a body that ends too soon.
			return sum.Sum(nil), nil
		} else if err != nil {
			return nil, errBadMultipart(err)
		}
		// Some servers take a name with any disposition. A header that does not parse has none.
		_, disposition, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition"))
		if err := rules.check(disposition["name"]); err != nil {
			return nil, err
		}
		content.Reset()
		_, err = io.CopyBuffer(content, part, buffer)
		if err = errors.Join(err, http.Header(part.Header).Write(sum)); err != nil {
			return nil, errBadMultipart(err)
		}
		fmt.Fprintf(sum, "\r\n%x\n", content.Sum(nil))
	}
}

func errBadMultipart(cause error) error {
	return reason.Invalid.Errorf("the body is not the multipart that its Content-Type names (%.200v); "+
		"send the boundary that the body uses", cause)
}
