package outbound

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func recordOf(tokens ...string) (record []*apiv1.SiblingToken) {
	for _, token := range tokens {
		record = append(record, &apiv1.SiblingToken{Fingerprint: fingerprintOfToken(token), Trace: traceOf(token)})
	}
	return record
}

// escaped spells each mark of a token by a format.
func escaped(token, format string) string {
	var spelling strings.Builder
	for _, r := range token {
		if isPunctuation(r) {
			fmt.Fprintf(&spelling, format, r)
		} else {
			spelling.WriteRune(r)
		}
	}
	return spelling.String()
}

func TestAnEscapeWithABraceOrASpaceHidesNoOwnSecret(t *testing.T) {
	const secret = "4eC39HqL-yjWDarjt/Zr9Lx4Vb"
	c := credentialOf(t, "X-Api-Key: "+secret)
	for _, spelling := range []string{escaped(secret, `\u{%x}`), escaped(secret, `\%x `)} {
		var got strings.Builder
		source := iotest.OneByteReader(strings.NewReader(spelling))
		must.Do(t, c.CopyMasked(&got, source, make([]byte, c.LongestSecret()+1)))
		if got.String() != strings.Repeat("*", len(spelling)) {
			t.Errorf("%s passed as %s", spelling, &got)
		}
	}
}

func TestATracedTokenIsFoundWhateverItsShapeAndSpelling(t *testing.T) {
	const own = "4eC39HqLyjWDarjt"
	tokens := []string{"Zr9Lx4Vb8Nc3Jd7Q5f1c0de2", "00D5!AQ/x+Vb8|Nc3Jd7Q==", "eyJraWQiOiIyIn0.eyJhIjoxfQ.c2ln-_bmVk"}
	answer := &apiv1.NoteSecretsResponse{SiblingTokens: recordOf(append(tokens, own)...), SiblingsAreTraced: true}
	s := &Secrets{token: own, siblings: siblingsIn(answer), subscription: &subscription{}}
	s.subscription.isDormant.Store(true)
	c := must.Get(s.credential(nil))
	pass := func(text string) (string, error) {
		var got strings.Builder
		err := c.CopyMasked(&got, iotest.OneByteReader(strings.NewReader(text)), make([]byte, c.LongestSecret()+1))
		return got.String(), err
	}
	for _, token := range tokens {
		encoded := base64.StdEncoding.EncodeToString([]byte("Bearer " + token))
		for _, spelling := range []string{
			token, "x" + token + "x", url.QueryEscape(url.QueryEscape(token)),
			strings.NewReplacer("/", `\\\/`, "+", `\u002B`, "!", "&#33;").Replace(token),
			encoded, "x" + base64.RawURLEncoding.EncodeToString([]byte(token)), url.QueryEscape(encoded),
			encoded[:20] + "\r\n  " + encoded[20:], encoded[:20] + `\n` + encoded[20:],
			escaped(token, `\x%02x`), escaped(token, `\u{%x}`), escaped(token, `%%u%04X`), escaped(token, `\%x `),
			escaped(token, `\%06x`), escaped(token, `\%03o`), strings.ReplaceAll(token, "+", " "),
			base64.StdEncoding.EncodeToString([]byte(`{"a":"` + escaped(token, `\%c`) + `"}`)),
		} {
			if got, err := pass(`["` + spelling + `"]`); !errors.Is(err, errSiblingsToken) || got != `["` {
				t.Errorf("%q passed as %q, with %v", spelling, got, err)
			}
		}
		data := "Bearer x" + token[1:] + ` 100% & \`
		if got, err := pass(own + " " + data); err != nil || got != "**************** "+data {
			t.Errorf("%q passed as %q, with %v", data, got, err)
		}
	}
}

func TestAnUntracedTokenIsDoubtedWhileTheProxyHasNoToken(t *testing.T) {
	s := &Secrets{
		file: file{settings: map[string]string{oauthURL: "https://login.example"}}, lastToken: "4eC39HqLyjWDarjt",
		siblings: siblingsIn(&apiv1.NoteSecretsResponse{}),
	}
	if err := must.Get(s.credential(nil)).MaskSecrets([]byte("Bearer Zr9Lx4Vb8Nc3Jd7Q")); err == nil {
		t.Error("the answer passed")
	}
}

func TestAMessageThatQuotesATracedTokenKeepsItsShape(t *testing.T) {
	const own, other, odd = "4eC39HqLyjWDarjt", "Zr9Lx4Vb8Nc3Jd7Q5f1c0de2", `8Nc3Jd7Q"5f1c0de2`
	answer := &apiv1.NoteSecretsResponse{SiblingTokens: recordOf(other, odd), SiblingsAreTraced: true}
	s := &Secrets{token: own, siblings: siblingsIn(answer), subscription: &subscription{}}
	c := must.Get(s.credential(nil))
	for _, row := range []struct{ form, hidden string }{
		{`{"id":"a\\","result":["%s","OWN"]}`, `had \"` + other + `\" \\`},
		{`{"id":1,"error":"%s"}`, base64.StdEncoding.EncodeToString([]byte(other))},
		{"%s", "no JSON " + other + `\`},
		{"%s", "OWN and " + odd},
	} {
		text := []byte(strings.ReplaceAll(fmt.Sprintf(row.form, row.hidden), "OWN", own))
		stars := strings.Repeat("*", len(strings.ReplaceAll(row.hidden, "OWN", own)))
		want := strings.ReplaceAll(fmt.Sprintf(row.form, stars), "OWN", strings.Repeat("*", len(own)))
		if err := c.MaskKnown(text); !errors.Is(err, errSiblingsToken) || string(text) != want {
			t.Errorf("%+v became %s, with %v", row, text, err)
		}
	}
}
