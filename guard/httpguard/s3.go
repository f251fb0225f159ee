package httpguard

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// An agent's S3 client signs with dummy keys. The proxy takes that signature off, and outbound puts its own on.

const (
	sessionHeader       = "X-Amz-Security-Token"
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	maxChunkTrailer     = 4 << 10
)

// withS3Headers allows what S3 clients send for plain reads and writes. It leaves out access lists and
// X-Amz-Copy-Source, which can reach beyond the upstream's base URL.
func (c Config) withS3Headers() Config {
	c.AllowHeaders = slices.Concat(c.AllowHeaders, strings.Fields(`Expires X-Amz-Meta-* X-Amz-Storage-Class
		X-Amz-Tagging X-Amz-Server-Side-Encryption* X-Amz-Checksum-* X-Amz-Sdk-Checksum-Algorithm X-Amz-Mp-Object-Size
		X-Amz-Expected-Bucket-Owner X-Amz-Object-Attributes X-Amz-Max-Parts X-Amz-Part-Number-Marker`))
	c.VaryingHeaders = slices.Concat(c.VaryingHeaders,
		[]string{"Amz-Sdk-*", "X-Amz-User-Agent", "X-Amz-Api-Version", outbound.PayloadHashHeader})
	return c
}

// unsign returns the request without the agent's signature, if the proxy signs. A carrier's token may come as the
// session token, which every S3 client can send. A request without a token stays as it is, for observe mode.
func (h *handler) unsign(r *http.Request) (*http.Request, error) {
	header := r.Header
	if !h.secrets.Signs() || gate.LacksToken(header) {
		return r, nil
	}
	if header[gate.TokenHeader] == nil && strings.HasPrefix(header.Get(sessionHeader), token.Prefix) {
		header[gate.TokenHeader] = header[sessionHeader]
	}
	if err := checkS3Query(r.URL.RawQuery); err != nil {
		return nil, err
	}
	declared := header.Get(decodedLengthHeader)
	for _, name := range []string{sessionHeader, decodedLengthHeader, "X-Amz-Date", "X-Amz-Trailer", "X-Amz-Te"} {
		delete(header, name)
	}
	if !strings.HasPrefix(header.Get(outbound.PayloadHashHeader), "STREAMING-") {
		return r, nil
	}
	length, err := strconv.ParseInt(declared, 10, 64)
	if err != nil || length < 0 {
		return nil, reason.Invalid.Errorf("the body is in chunks; set %s to its length", decodedLengthHeader)
	}
	delete(header, outbound.PayloadHashHeader)
	encodings := strings.Fields(strings.ReplaceAll(strings.Join(header["Content-Encoding"], ","), ",", " "))
	delete(header, "Content-Encoding")
	if encodings = slices.DeleteFunc(encodings, func(e string) bool { return e == "aws-chunked" }); len(encodings) > 0 {
		header.Set("Content-Encoding", strings.Join(encodings, ","))
	}
	decoded, raw := *r, bufio.NewReader(r.Body)
	decoded.Body = &awsChunks{Closer: r.Body, raw: raw, content: httputil.NewChunkedReader(raw), left: length}
	// An empty body is read too, for its checksum.
	decoded.ContentLength = cmp.Or(length, -1)
	return &decoded, nil
}

// checkS3Query refuses what the signer would leave out, and what S3 would take for a header.
func checkS3Query(raw string) error {
	query, err := url.ParseQuery(raw)
	if err != nil {
		return reason.Invalid.Errorf("the query cannot be signed (%.100v); percent-encode it", err)
	}
	for name := range query {
		if strings.HasPrefix(strings.ToLower(name), "x-amz-") {
			return reason.Invalid.Errorf("the query has %.40q; send it as a header, and use no presigned URL", name)
		}
	}
	return nil
}

// s3Error finds the code of an error that is a whole answer. S3 sends spaces while it works.
var s3Error = regexp.MustCompile(`(?s)^\s*(?:<\?xml[^>]*>\s*)?<Error[\s>](?:.*?<Code>(\w+)</Code>)?`)

// s3Statuses has the status that S3 gives an error when it has not yet sent one. Any other counts as a 500.
var s3Statuses = map[string]int{
	"SlowDown": http.StatusServiceUnavailable, "ServiceUnavailable": http.StatusServiceUnavailable,
	"InvalidPart": http.StatusBadRequest, "InvalidPartOrder": http.StatusBadRequest,
	"EntityTooSmall": http.StatusBadRequest, "EntityTooLarge": http.StatusBadRequest,
	"AccessDenied": http.StatusForbidden, "NoSuchUpload": http.StatusNotFound, "NoSuchKey": http.StatusNotFound,
	"PreconditionFailed": http.StatusPreconditionFailed,
}

func (x *exchange) isS3() bool {
	return x.secrets.Signs() || x.answer.header["X-Amz-Request-Id"] != nil
}

// statusOfS3Error returns what an error inside a 200 stands for, or 0. S3 sends the status
// of a copy, or of an upload's completion, before it has done the work.
func (x *exchange) statusOfS3Error() int {
	if x.answer.status != http.StatusOK || x.call.effect.Read || !x.isS3() {
		return 0
	}
	if len(x.seen.head) == 0 && x.isAnsweredEarly() {
		return http.StatusInternalServerError // It broke off before it said how the work had ended.
	}
	match := s3Error.FindSubmatch(x.seen.head)
	if match == nil {
		return 0
	}
	return cmp.Or(s3Statuses[string(match[1])], http.StatusInternalServerError)
}

// isAnsweredEarly reports a request for such a copy or completion.
func (x *exchange) isAnsweredEarly() bool {
	return x.call.method == http.MethodPost && x.relay.r.URL.Query().Has("uploadId") ||
		x.call.method == http.MethodPut && x.call.header["X-Amz-Copy-Source"] != nil
}

// writeS3Error gives one of the proxy's own errors in S3's form, since AWS's clients fail to parse any other.
func writeS3Error(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	// An agent that misses this asks again.
	_ = xml.NewEncoder(w).Encode(struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
}

// awsChunks reads the content of an aws-chunked body, whose chunks may each have a signature by the dummy key.
type awsChunks struct {
	io.Closer
	raw     *bufio.Reader
	content io.Reader
	left    int64
	// checksums has those of the trailer, once the content has ended.
	checksums http.Header
}

func (c *awsChunks) Read(p []byte) (int, error) {
	n, err := c.content.Read(p)
	c.left -= int64(n)
	ended := errors.Is(err, io.EOF)
	if c.left < 0 || ended && c.left > 0 {
		return n, errors.New("its chunks do not add up to " + decodedLengthHeader)
	}
	if ended && c.checksums == nil {
		err = cmp.Or(c.readTrailer(), err)
	}
	return n, err
}

func (c *awsChunks) readTrailer() error {
	text, err := io.ReadAll(io.LimitReader(c.raw, maxChunkTrailer+1))
	if err != nil || len(text) > maxChunkTrailer {
		return cmp.Or(err, errors.New("its trailer is over 4 KiB"))
	}
	c.checksums = http.Header{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		if name = http.CanonicalHeaderKey(name); strings.HasPrefix(name, "X-Amz-Checksum-") {
			c.checksums.Set(name, strings.TrimSpace(value))
		} else if name != "" && name != "X-Amz-Trailer-Signature" {
			return errors.New("its trailer has something other than a checksum")
		}
	}
	return nil
}

// appendChecksums makes headers of the checksums that followed the agent's chunks, so that the store still checks them.
func appendChecksums(lines []httphead.Line, r *http.Request) []httphead.Line {
	if chunks, ok := r.Body.(*awsChunks); ok {
		for name, values := range chunks.checksums {
			lines = append(lines, httphead.Line{Name: name, Values: values})
		}
	}
	return lines
}
