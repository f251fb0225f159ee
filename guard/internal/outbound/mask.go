package outbound

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/rootfence/rootfence/internal/wire/onloop"
)

// Nothing is decoded. JSON, URLs and HTML, in any number of layers, escape a secret's punctuation and leave its
// letters and digits alone. So a search takes those as they are, and any escape for each character between them.
const (
	// escapeMarks are what escapes have besides letters and digits.
	escapeMarks = `\%&#;`
	maxEscape   = 12
)

// pattern finds one spelling of a secret.
type pattern struct {
	// compiled waits for its first use, since a service may have hundreds of tokens, and few are ever quoted.
	compiled func() *regexp.Regexp
	// anchor is in every match, and much quicker to look for.
	anchor []byte
	// doubt is set if a copy in an answer may be data, which must not be overwritten.
	doubt error
	// halves are two parts of the anchor, of which a line break leaves one whole. They are nil for a short secret.
	halves [][]byte
	// isData, if set, reports a match that is surely no secret.
	isData func(match []byte) bool
}

func newPattern(expression, anchor string, doubt error) pattern {
	compile := func() *regexp.Regexp { return regexp.MustCompile(expression) }
	return pattern{compiled: sync.OnceValue(compile), anchor: []byte(anchor), doubt: doubt}
}

// hide adds the patterns for one spelling.
func (c *Credential) hide(text string, doubt error) {
	anchor := slices.MaxFunc(append(run.FindAllString(text, -1), ""), func(a, b string) int { return len(a) - len(b) })
	add := func(expression string, longest int) {
		c.hidden = append(c.hidden, newPattern(expression, anchor, doubt))
		c.longest = max(c.longest, longest)
	}
	for _, b := range []byte(text) {
		c.inSecrets[b] = true
	}
	inner := strings.TrimFunc(text, isPunctuation)
	if inner != text || len(inner) < minBare {
		add(regexp.QuoteMeta(string([]rune(text))), len(text))
	}
	if len(inner) < minBare {
		return
	}
	var expression strings.Builder
	longest := 0
	for _, r := range inner {
		switch {
		case !isPunctuation(r):
			expression.WriteRune(r)
			longest++
			continue
		case r == '+' || r == ' ':
			// Forms spell a space as "+".
			expression.WriteString(`(?:[+ ]`)
			c.inSecrets['+'], c.inSecrets[' '] = true, true
		default:
			fmt.Fprintf(&expression, `(?:\x{%x}`, r)
		}
		fmt.Fprintf(&expression, `|\\?%s|[\\%%&][[:alnum:]\\%%&#;\x{%x}]{1,%d}?)`, oddEscape, r, maxEscape-1)
		longest += maxEscape + 3
	}
	if doubt != nil || len(inner) < minSecret {
		add(expression.String(), longest)
		return
	}
	add(expression.String(), longest+(len(inner)/usualLine+1)*maxBreak)
	for _, b := range []byte(base64Marks) {
		c.inSecrets[b] = true
	}
	half := min(len(anchor)/2, minLine/2)
	c.hidden[len(c.hidden)-1].halves = [][]byte{[]byte(anchor[:half]), []byte(anchor[half : 2*half])}
}

func isPunctuation(r rune) bool {
	return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r)
}

// MayBeInSecret reports whether some spelling of a secret could have the byte.
// Text that is cut next to any other byte has no secret cut in two.
func (c *Credential) MayBeInSecret(b byte) bool {
	return len(c.hidden) > 0 && (c.inSecrets[b] || !isPunctuation(rune(b)) || strings.IndexByte(escapeMarks, b) >= 0)
}

// LongestSecret returns the length of the longest text that Mask looks for, or 0.
func (c *Credential) LongestSecret() int { return c.longest }

// find returns where text has secrets, and the place and the doubt of the first that is no part of a certain one.
// A span's third number, if it has one, is where the text begins that it is known by.
func (c *Credential) find(text []byte) (spans [][]int, doubtAt int, err error) {
	if c.secrets.quotesSibling(text) {
		return [][]int{{0, len(text)}}, 0, errSiblingsToken
	}
	var joined joinedLines
	// The patterns with a doubt come last.
	for _, p := range c.hidden {
		for _, span := range p.spansIn(text, &joined) {
			end := span[1]
			if errors.Is(p.doubt, errLikeToken) {
				end = span[0] + 1 // Such a match takes in what follows a known token, such as a full stop.
			}
			covers := func(other []int) bool { return other[0] <= span[0] && end <= other[1] }
			if p.doubt != nil && slices.ContainsFunc(spans, covers) {
				continue
			}
			if p.doubt != nil && (err == nil || span[0] < doubtAt) {
				doubtAt, err = span[0], p.doubt
			}
			spans = append(spans, span)
		}
	}
	return spans, doubtAt, err
}

func (p pattern) spansIn(text []byte, joined *joinedLines) (spans [][]int) {
	isIn := func(part []byte) bool { return bytes.Contains(text, part) }
	if p.halves != nil && !slices.ContainsFunc(p.halves, isIn) {
		return nil
	}
	if isIn(p.anchor) {
		// A pattern with a group hides only that.
		for _, match := range p.compiled().FindAllSubmatchIndex(text, -1) {
			if span := match[len(match)-2:]; p.isData == nil || !p.isData(text[span[0]:span[1]]) {
				spans = append(spans, []int{span[0], span[1], match[0]})
			}
		}
	}
	if p.halves != nil && joined.of(text) && bytes.Contains(joined.text, p.anchor) {
		for _, span := range p.compiled().FindAllIndex(joined.text, -1) {
			spans = append(spans, []int{joined.origin(span[0]), joined.origin(span[1]-1) + 1})
		}
	}
	return spans
}

func overwrite(text []byte) {
	for i := range text {
		text[i] = '*'
	}
}

// Mask overwrites each copy of a value that is not public with asterisks, for an upstream
// that quotes its requests. It returns text.
func (c *Credential) Mask(text []byte) []byte {
	// Text is masked with an error too.
	_ = c.MaskSecrets(text)
	return text
}

// MaskSecrets is Mask for a caller that can refuse to pass the text on. An error says that the text
// held a value that may be a secret or may be data, so that neither form of it is right to pass.
func (c *Credential) MaskSecrets(text []byte) error { return c.For(nil).MaskSecrets(text) }

// Masker masks for one call, which leaves its loop if it must wait for news.
type Masker struct {
	credential *Credential
	call       *onloop.Call
}

// For takes nil for a call that is on no loop.
func (c *Credential) For(call *onloop.Call) Masker { return Masker{c, call} }

func (m Masker) catchUp() error { return m.credential.secrets.subscription.catchUp(m.call) }

// MaskSecrets is that of the Credential.
func (m Masker) MaskSecrets(text []byte) error {
	behind := m.catchUp()
	return cmp.Or(m.credential.MaskKnown(text), behind)
}

// MaskHeader is MaskSecrets for each value of a header that has been read. It stops at the first error.
func (m Masker) MaskHeader(header http.Header) error {
	if len(header) == 0 {
		return nil
	}
	behind := m.catchUp()
	const usualValue = 64
	text := make([]byte, 0, usualValue)
	for _, values := range header {
		for i, value := range values {
			text = append(text[:0], value...)
			if err := cmp.Or(m.credential.MaskKnown(text), behind); err != nil {
				return err
			}
			if string(text) != value {
				values[i] = string(text)
			}
		}
	}
	return nil
}

// MaskKnown is MaskSecrets with no wait for news. It is for a text that is older than a MaskSecrets which succeeded.
func (c *Credential) MaskKnown(text []byte) error {
	latest := c.latest()
	spans, _, err := latest.find(text)
	if errors.Is(err, errSiblingsToken) {
		latest.secrets.maskStringsWithSiblings(text)
		spans, _, _ = latest.find(text) // This is still the whole text if no one string had the token.
	}
	for _, span := range spans {
		overwrite(text[span[0]:span[1]])
	}
	return err
}

// endOfSafe returns where a secret that goes on after the text could begin.
func (c *Credential) endOfSafe(text []byte) int {
	end, earliest := len(text), max(len(text)-c.longest+1, 0)
	for end > earliest {
		if c.MayBeInSecret(text[end-1]) {
			end--
		} else if line := endOfWrappedLine(text[:end]); line < end {
			end = line
		} else if escape := startOfFinalEscape(text[:end]); escape < end {
			end = escape
		} else {
			break
		}
	}
	return max(end, min(earliest, len(text)))
}

// endOfJudged returns where a JWT begins whose claims go on after the text, since they decide whether it is data.
func (c *Credential) endOfJudged(text []byte) int {
	for _, p := range c.hidden {
		if p.isData == nil {
			continue
		}
		if at := bytes.LastIndex(text, p.anchor); at >= 0 && mayBeUnfinishedClaims(text[at+len(p.anchor):]) {
			return at
		}
	}
	return len(text)
}

// keepTogether moves the end back so that it does not part a secret from the text that it is known by.
func keepTogether(spans [][]int, end int) int {
	for {
		at := slices.IndexFunc(spans, func(span []int) bool { return len(span) > 2 && span[2] < end && end <= span[0] })
		if at < 0 {
			return end
		}
		end = spans[at][2]
	}
}

// CopyMasked copies src to its end through MaskSecrets, however its reads divide a secret. It delays only bytes that
// could begin a secret, and drops them if src fails. buffer must be longer than LongestSecret.
func (c *Credential) CopyMasked(dst io.Writer, src io.Reader, buffer []byte) error {
	return c.For(nil).CopyMasked(dst, src, buffer)
}

// CopyMasked is that of the Credential.
func (m Masker) CopyMasked(dst io.Writer, src io.Reader, buffer []byte) error {
	// The buffer begins with held bytes, of which the first owed are the end of a secret.
	for held, owed := 0, 0; ; {
		n, readErr := src.Read(buffer[held:])
		text, end := buffer[:held+n], held+n
		if err := m.catchUp(); err != nil {
			return err
		}
		latest := m.credential.latest()
		spans, doubtAt, doubt := latest.find(text)
		if readErr != io.EOF {
			end = keepTogether(spans, min(latest.endOfSafe(text), latest.endOfJudged(text)))
		}
		// Bytes that are held are judged again with those that follow.
		if doubt != nil && doubtAt < end {
			return doubt
		}
		if owed > 0 {
			spans, owed = append(spans, []int{0, owed}), 0
		}
		for _, span := range spans {
			if span[0] < end || span[0] == 0 {
				overwrite(text[span[0]:min(span[1], end)])
				owed = max(owed, span[1]-end)
			}
		}
		if _, err := dst.Write(text[:end]); err != nil || readErr == io.EOF {
			return err
		}
		if readErr != nil {
			return readErr
		}
		if need := max(latest.longest, len(text)-end); len(buffer) <= need {
			buffer = make([]byte, 2*need)
		}
		held = copy(buffer, text[end:])
	}
}

var errFirstSecret = errors.New("the service got its first secret while this answer came, " +
	"and the answer cannot be searched for it")

// UntilFirstSecret is for an answer that is not searched, since the credential had no secret when it was asked for.
// The reader that it returns fails before it would give a byte that was read after a secret had been sent.
func (m Masker) UntilFirstSecret(answer io.Reader) io.Reader { return untilFirstSecret{answer, m} }

type untilFirstSecret struct {
	answer io.Reader
	Masker
}

func (r untilFirstSecret) Read(p []byte) (int, error) {
	n, err := r.answer.Read(p)
	if err := r.catchUp(); err != nil {
		return 0, err
	}
	if r.credential.latest().longest > 0 {
		return 0, errFirstSecret
	}
	return n, err
}
