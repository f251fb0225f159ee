// Package jsonrows spells ledger rows as JSON Lines, for exports and bundles.
package jsonrows

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
)

// UsualSize spares a page's buffer most of its growing.
const UsualSize = 320

// Encode writes what json.Marshal would for each certificate.Row, made printable.
func Encode(receipts []*apiv1.Receipt) ([]byte, error) {
	out := jsonLines{text: make([]byte, 0, len(receipts)*UsualSize)}
	for _, r := range receipts {
		out.quote(`{"id":`, r.Id)
		out.quote(`,"root":`, r.Root)
		out.text = strconv.AppendUint(append(out.text, `,"epoch":`...), uint64(r.Epoch), 10)
		out.quote(`,"outcome":`, r.Outcome)
		out.quote(`,"carrier":`, r.Carrier)
		out.quote(`,"service":`, r.Service)
		out.quote(`,"key":`, r.Key)
		out.base64(`,"payloadDigest":"`, r.PayloadDigest)
		if r.TimeMs != 0 {
			out.text = append(strconv.AppendInt(append(out.text, `,"timeMs":"`...), r.TimeMs, 10), '"')
		}
		if len(r.Result) > 0 {
			out.base64(`,"result":"`, r.Result)
		}
		out.optional(`,"attemptId":`, r.AttemptId)
		out.optional(`,"operation":`, r.Operation)
		out.optional(`,"externalRef":`, r.ExternalRef)
		out.optional(`,"declaration":`, r.Declaration)
		out.optional(`,"settledBy":`, r.SettledBy)
		out.optional(`,"note":`, r.Note)
		out.text = append(out.text, "}\n"...)
		if out.err != nil {
			return nil, fmt.Errorf("row %s: %w", r.Id, out.err)
		}
	}
	return out.text, nil
}

// jsonLines has methods that append what leads up to a value, and then the value. It keeps the first error.
type jsonLines struct {
	text []byte
	err  error
}

func (j *jsonLines) quote(before, value string) {
	j.text = append(j.text, before...)
	if IsPlain(value) {
		j.text = append(append(append(j.text, '"'), value...), '"')
		return
	}
	quoted, err := jsontext.AppendQuote(nil, value)
	j.text, j.err = append(j.text, certificate.Printable(string(quoted))...), cmp.Or(j.err, err)
}

func (j *jsonLines) optional(before, value string) {
	if value != "" {
		j.quote(before, value)
	}
}

func (j *jsonLines) base64(before string, value []byte) {
	j.text = append(base64.StdEncoding.AppendEncode(append(j.text, before...), value), '"')
}

// plainBytes need no quotes or escapes, in CSV or in JSON.
var plainBytes = func() (plain [256]bool) {
	for b := byte('!'); b <= '~'; b++ {
		plain[b] = strings.IndexByte(`"\,;`, b) < 0
	}
	return plain
}()

// IsPlain reports that the text needs no quoting or escaping, in JSON or in CSV.
func IsPlain(text string) bool {
	for i := range len(text) {
		if !plainBytes[text[i]] {
			return false
		}
	}
	return true
}
