package httpguard

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/reason"
)

// A secret that a range cuts in two would not be masked, and two requests would rebuild it. So the upstream is asked
// for a margin more on each side, in which every secret that touches the range is whole. The agent gets its range.

var (
	oneRange     = regexp.MustCompile(`^(?i:bytes)=(\d{0,18})-(\d{0,18})$`)
	contentRange = regexp.MustCompile(`^(?i:bytes) (\d{1,18})-(\d{1,18})/(\d{1,18}|\*)$`)

	checksumsOfBody = newNames("Content-Md5 Content-Digest X-Amz-Checksum-*")

	errUncheckedRange = errors.New("it is a range of bytes that cannot be searched for the service's credential; " +
		"ask for one range with GET or, if the API does not say which bytes it sends, for the whole")
)

// byteRange has the positions of the first and last byte, or else the length of a suffix.
// widened is how many bytes the upstream is asked for.
type byteRange struct{ first, last, suffix, widened int64 }

// widenRange changes a Range header of bytes, and returns what it was. Without a margin there is no secret to find.
func widenRange(method string, header http.Header, margin int64) (*byteRange, error) {
	values := header["Range"]
	if margin == 0 || method != http.MethodGet || len(values) == 0 ||
		!strings.HasPrefix(strings.ToLower(values[0]), "bytes") {
		return nil, nil
	}
	match := oneRange.FindStringSubmatch(strings.Join(values, ","))
	if match == nil || match[1]+match[2] == "" || match[2] != "" && number(match[2]) < number(match[1]) {
		return nil, reason.Invalid.Errorf("Range is not one range of bytes; ask for one at a time, as bytes=0-99")
	}
	first, last := number(match[1]), number(match[2])
	switch {
	case match[1] == "":
		header.Set("Range", fmt.Sprintf("bytes=-%d", last+margin))
		return &byteRange{first: -1, suffix: last, widened: last + margin}, nil
	case match[2] == "":
		header.Set("Range", fmt.Sprintf("bytes=%d-", max(first-margin, 0)))
		return &byteRange{first: first, last: math.MaxInt64, widened: math.MaxInt64}, nil
	}
	header.Set("Range", fmt.Sprintf("bytes=%d-%d", max(first-margin, 0), last+margin))
	return &byteRange{first: first, last: last, widened: last - first + 1 + 2*margin}, nil
}

// number returns 0 for text that is not a number.
func number(digits string) int64 {
	n, _ := strconv.ParseInt(digits, 10, 64)
	return n
}

// isByteRange leaves out ranges of other units, such as a page of rows. Some servers answer a range with 200.
func isByteRange(a *answer, wanted *byteRange) bool {
	described := strings.ToLower(a.header.Get("Content-Range"))
	return a.status == http.StatusPartialContent && described == "" ||
		strings.HasPrefix(described, "bytes") && (a.status == http.StatusPartialContent ||
			a.status == http.StatusOK && wanted != nil)
}

// mayBeCut reports an answer that does not say which bytes it has, and may have only those that were asked for.
func (c *call) mayBeCut(a *answer, length int64) bool {
	asked := strings.ToLower(c.header.Get("Range"))
	if asked == "" || asked == "bytes=0-" || a.status >= http.StatusMultipleChoices {
		return false
	}
	if c.wanted != nil {
		return !isByteRange(a, c.wanted) && length <= c.wanted.widened
	}
	return strings.HasPrefix(asked, "bytes") || a.header.Get("Content-Range") == ""
}

// mayCutSecret reports whether either end of a body could lie inside a secret.
func (x *exchange) mayCutSecret(body *spool.Body) bool {
	for _, offset := range []int64{0, body.Size() - 1} {
		var edge [1]byte
		rest, _ := body.From(offset)
		if _, err := io.ReadFull(rest, edge[:]); err != nil || x.upstream.MayBeInSecret(edge[0]) {
			return true
		}
	}
	return false
}

// narrow makes the head of a widened answer that of the range that was wanted.
// It returns how many bytes of the body to skip, and how many to keep after those.
func (wanted *byteRange) narrow(a *answer, margin int64) (skip, keep int64, err error) {
	match := contentRange.FindStringSubmatch(a.header.Get("Content-Range"))
	if wanted == nil || match == nil {
		return 0, 0, errUncheckedRange
	}
	gotFirst, gotLast, total := number(match[1]), number(match[2]), number(match[3])
	first, last := wanted.first, wanted.last
	if first < 0 {
		first, last = max(gotLast+1-wanted.suffix, 0), gotLast
	}
	// These are about the bytes that the upstream sent. S3 gives its own for a range that is a whole object or part.
	maps.DeleteFunc(a.header, func(name string, _ []string) bool { return checksumsOfBody.has(name) })
	if total > 0 && first >= total {
		a.status, a.header = http.StatusRequestedRangeNotSatisfiable, http.Header{"Content-Length": {"0"}}
		a.header.Set("Content-Range", fmt.Sprint("bytes */", total))
		return 0, 0, nil
	}
	// A server may send less than it was asked for.
	if gotLast+1 == total {
		last = min(last, gotLast)
	} else {
		last = min(last, gotLast-margin)
	}
	if last < first || gotFirst > max(first-margin, 0) {
		return 0, 0, errUncheckedRange
	}
	a.status = http.StatusPartialContent
	a.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", first, last, match[3]))
	a.header.Set("Content-Length", strconv.FormatInt(last-first+1, 10))
	return first - gotFirst, last - first + 1, nil
}
