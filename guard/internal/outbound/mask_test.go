package outbound

import (
	"bytes"
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/rootfence/rootfence/test/must"
)

func credentialOf(t testing.TB, lines string) *Credential {
	t.Helper()
	path := filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(path, []byte(lines), 0o600))
	credential, err := (&Secrets{file: must.Get(readFile(path))}).credential(nil)
	must.Do(t, err)
	return credential
}

func TestOnlySecretsAreMasked(t *testing.T) {
	const kept, masked, refused = "kept", "masked", "refused"
	for _, c := range [][3]string{
		{"Accept: application/json", "application/json", kept},
		{"Content-Type: application/json", "application/json", kept},
		{"Stripe-Account: acct_1032D82eZvKYlo2C", "acct_1032D82eZvKYlo2C", kept},
		{"X-Account-Name: acme-corporation", "acme-corporation", kept},
		{"X-Auth-Email: owner@example.com", "owner@example.com", kept},
		{"x_tenant_id: acme-corporation", "acme-corporation", kept},
		{"Public X-Key: acme-corporation", "acme-corporation", kept},
		{"Authorization: Basic YWRtaW5pc3RyYXRvcjpzaG9ydA==", "administrator", kept},
		{"X-Account-Key: sesame-sesame", "sesame-sesame", masked},
		{"X-Session-Id: sesame-sesame", "sesame-sesame", masked},
		{"secret X-Account: sesame-sesame", "sesame-sesame", masked},
		{"Authorization: Bearer sesame", "Bearer sesame", masked},
		{"Authorization: Bearer sesame/sesame+", `sesame\/sesame`, masked},
		{"Authorization: Bearer sesame/sesame+", "sesame%2Fsesame", masked},
		{"Authorization: Basic c2tfdGVzdF9zZXNhbWU6", "sk_test_sesame", masked},
		{"Cookie: id=sesame-sesame; theme=dark", "sesame-sesame", masked},
		{`Authorization: Token token="sesame-sesame", Version="1"`, "sesame-sesame", masked},
		{`Authorization: Token="sesame-sesame", Version="1"`, "sesame-sesame", masked},
		{`Authorization: Token="sesame-sesame", Version="2024-06-01"`, `Version="2024-06-01"`, kept},
		{"Authorization: Token token=sesame-sesame", "sesame-sesame", masked},
		{"Authorization: Token token=sesame-sesame,email=owner@example.com", "owner@example.com", kept},
		{"Authorization: ApiKey administrator:sesame-sesame", "sesame-sesame", masked},
		{"Authorization: ApiKey administrator:sesame-sesame", "administrator", kept},
		{"Authorization: PVEAPIToken=root@pam!id=7d1e-sesame-sesame", "7d1e-sesame-sesame", masked},
		{"Authorization: Key sesame-sesame realm-of-the-api", "sesame-sesame", masked},
		{"Authorization: Bearer sk_live_4eC39HqLyjWDarjt", "4eC39HqLyjWDarjt", masked},
		{"Authorization: Bearer sk_live_4eC39HqLyjWDarjt", "sk_live_", kept},
		{"Authorization: Bearer eyJhbGciOiJIUzI1NiJ9.eyJhIjoxfQ.4eC39HqLyjWDarjt", "eyJhbGciOiJIUzI1NiJ9", kept},
		{"X-Key: sesame=sesame+open", `sesame\u003dsesame\u002Bopen`, masked},
		{"X-Key: sesame/sesame+open", "sesame&#x2F;sesame%252Bopen", masked},
		{"X-Key: sesame/sesame+open", `sesame\\\/sesame open`, masked},
		{"X-Key: sesame-sésame", `sesame-s\u00e9same`, masked},
		{"X-Key: sesame-sesame", "sesame and sesame", kept},
		{"Cookie: sid=4eC39HqLyjWDarjt; zone=America/New_York", "America/New_York", kept},
		{"Cookie: session=sesame-sesame; tz=America/New_York", "America/New_York", kept},
		{"Cookie: session=sesame-sesame; x=4eC39HqLyjWD", "4eC39HqLyjWD", masked},
		{"X-Honeycomb-Team: hcaik_01hq8k3v9x7c2m4n6p8r0t2v", "hcaik_01hq8k3v9x7c2m4n6p8r0t2v", refused},
		{"X-Team-Id: 5f2b6c1e9d3a4b7c8e0f1a2b", "5f2b6c1e9d3a4b7c8e0f1a2b", kept},
		{"OpenAI-Organization: org-4eC39HqLyjWDarjtT1zdp7dc", "org-4eC39HqLyjWDarjtT1zdp7dc", kept},
		// These are 4eC39HqLyjWDarjt:api_token, and AC4eC39HqLyjWDarjt:Zr9Lx4Vb8Nc3Jd7Q.
		{"Authorization: Basic NGVDMzlIcUx5aldEYXJqdDphcGlfdG9rZW4=", "4eC39HqLyjWDarjt", masked},
		{"Authorization: Basic QUM0ZUMzOUhxTHlqV0Rhcmp0OlpyOUx4NFZiOE5jM0pkN1E=", "AC4eC39HqLyjWDarjt", kept},
		{"Authorization: Bearer 1/1201234567890123:9f86d081884c7d659a2f", "1201234567890123", kept},
		{"Authorization: Bearer 1/1201234567890123:9f86d081884c7d659a2f", "9f86d081884c7d659a2f", masked},
		{"Authorization: Bearer key_1201234567890123", "1201234567890123", masked},
		{"X-Widget: sesame-or-data", "sesame-or-data", refused},
		{"X-Api-Key: hunter2", "hunter2", refused},
		{"Authorization: Bearer sesame", "sesame", refused},
		{"Authorization: Basic YWRtaW5pc3RyYXRvcjpzaG9ydA==", `"short"`, refused},
		{"X-Api-Key: k1", "x-api-key: k1", refused},
		{"X-Api-Key: k1", "k1", kept},
		{"X-Widget: true", `"true"`, kept},
	} {
		text, got := []byte(c[1]), kept
		if err := credentialOf(t, c[0]).MaskSecrets(text); err != nil {
			got = refused
		} else if string(text) != c[1] {
			got = masked
		}
		if got != c[2] || got != kept && strings.Trim(string(text), "*") != "" {
			t.Errorf("with %q, %s was %s as %s, want it %s", c[0], c[1], got, text, c[2])
		}
	}
}

func TestAnEscapedEndHidesNoSecret(t *testing.T) {
	got := credentialOf(t, "X-Key: c2VzYW1lc2VzYW1lcw==").Mask([]byte(`"c2VzYW1lc2VzYW1lcw\u003d\u003d"`))
	if string(got) != `"******************\u003d\u003d"` {
		t.Errorf("got %s", got)
	}
}

func TestAStreamIsMaskedHoweverItIsDivided(t *testing.T) {
	credential := credentialOf(t, "X-Key: sesame-sesame-1\nX-Token: abababababab")
	text := "sesame-sesame-sesame-1 ababababababab sesame-sesame-1sesame" + strings.Repeat("sesame%2Dsesame-1xx", 9)
	want := string(credential.Mask([]byte(text)))
	for at := range len(text) {
		var got bytes.Buffer
		src := io.MultiReader(strings.NewReader(text[:at]), iotest.OneByteReader(strings.NewReader(text[at:])))
		must.Do(t, credential.CopyMasked(&got, src, make([]byte, credential.LongestSecret()+1+at)))
		if got.String() != want {
			t.Errorf("divided at %d, it came as %s, want %s", at, &got, want)
		}
	}
}

func TestAStreamThatBreaksShowsNoBeginningOfASecret(t *testing.T) {
	var got bytes.Buffer
	src := io.MultiReader(strings.NewReader("key: sesame-sesam"), iotest.ErrReader(io.ErrUnexpectedEOF))
	err := credentialOf(t, "X-Key: sesame-sesame").CopyMasked(&got, src, make([]byte, 256))
	if err == nil || got.String() != "key: " {
		t.Errorf("got %q and %v", &got, err)
	}
}

func TestASecretInsideBase64IsMasked(t *testing.T) {
	const secret = "sesame???>>>sesame"
	credential := credentialOf(t, "X-Key: "+secret)
	for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.RawURLEncoding} {
		for _, before := range []string{"", "k", "k=", "key"} {
			text := []byte(encoding.EncodeToString([]byte(before + secret + "&more")))
			must.Do(t, credential.MaskSecrets(text))
			if masked := bytes.Count(text, []byte("*")); masked*6 < (len(secret)-1)*8 {
				t.Errorf("after %q it came as %s", before, text)
			}
		}
	}
}

func TestASecretInLinesOfBase64IsMasked(t *testing.T) {
	const secret = "sk7Qm2Zr9Lx4Vb8Nc3Jd???>>>sesame"
	credential := credentialOf(t, "X-Key: "+secret)
	for _, lineBreak := range []string{
		"\n", "\r\n", `\n`, `\r\n`, `\\n`, "\n    ", `\n  `, "&#10;", "%0A", "&#13;\n", "&#xD;\n  ", "&#10;  ",
	} {
		for _, width := range []int{16, 60, 76} {
			for before := range width {
				plain := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("\xfb", before) + secret + "&more"))
				text := bytes.Join(slices.Collect(slices.Chunk([]byte(plain), width)), []byte(lineBreak))
				var streamed bytes.Buffer
				src := iotest.OneByteReader(bytes.NewReader(text))
				must.Do(t, credential.CopyMasked(&streamed, src, make([]byte, credential.LongestSecret()+1)))
				masked := bytes.Count(credential.Mask(text), []byte("*"))
				if masked*6 < (len(secret)-1)*8 || !bytes.Equal(streamed.Bytes(), text) {
					t.Fatalf("it came as %q, and in a stream as %q", text, &streamed)
				}
			}
		}
	}
}

func TestTheEndOfAnEventIsNotHeldBack(t *testing.T) {
	credential := credentialOf(t, "X-Key: sk7Qm2Zr9Lx4Vb8Nc3Jd")
	for _, text := range []string{
		"data: c2VzYW1lc2VzYW1lcw\n\n", "data: a\r\n\r\n", "\n", `{"a": 1}` + "\n", "word 3\n",
	} {
		if end := credential.endOfSafe([]byte(text)); end != len(text) {
			t.Errorf("of %q, %q is held back", text, text[end:])
		}
	}
}

func TestWithoutWitnessesWhatLooksLikeATokenIsWithheld(t *testing.T) {
	const header = "eyJhbGciOiJSUzI1NiJ9."
	for _, c := range []struct{ own, quoted, want string }{
		{"4eC39HqLyjWDarjt", `"Bearer Zr9Lx4Vb8Nc3Jd7Q"`, `"Bearer ****************"`},
		{"4eC39HqLyjWDarjt", `bearer%20Zr9Lx4V\/b8Nc3Jd&`, `bearer%20****************&`},
		{"4eC39HqLyjWDarjt", "a Bearer token, Zr9Lx4Vb8Nc3Jd7Q", "a Bearer token, Zr9Lx4Vb8Nc3Jd7Q"},
		{"at_4eC39HqLyjWD", "at_Zr9Lx4Vb8Nc3 at_home at_the_end_of_a_day",
			"at_************ at_home at_the_end_of_a_day"},
		{header + "eyJhIjoxfQ.4eC39HqL", `"` + header + `eyJhIjoyfQ.Zr9Lx4Vb"`, `"` + header + `*******************"`},
		// Its claims are {"b":2}, so it is no token of this client's.
		{header + "eyJhIjoxfQ.4eC39HqL", header + "eyJiIjoyfQ.Zr9Lx4Vb ", header + "eyJiIjoyfQ.Zr9Lx4Vb "},
	} {
		credential := must.Get((&Secrets{token: c.own}).credential(nil))
		var got bytes.Buffer
		src := iotest.OneByteReader(strings.NewReader(c.quoted))
		err := credential.CopyMasked(&got, src, make([]byte, credential.LongestSecret()+1))
		if !stopsBeforeAsterisks(got.String(), err, c.want) {
			t.Errorf("%s came as %s (%v), want %s", c.quoted, &got, err, c.want)
		}
	}
}

// stopsBeforeAsterisks reports a copy that is whole if want has no asterisks, and otherwise failed before the first.
func stopsBeforeAsterisks(got string, err error, want string) bool {
	if before, _, hasSecret := strings.Cut(want, "*"); hasSecret {
		return err != nil && strings.HasPrefix(before, got)
	}
	return err == nil && got == want
}

func TestWithoutWitnessesTheOwnTokenIsStillMasked(t *testing.T) {
	credential := must.Get((&Secrets{token: "at_4eC39HqLyjWD"}).credential(nil))
	var got bytes.Buffer
	src := iotest.OneByteReader(strings.NewReader("It had Bearer at_4eC39HqLyjWD."))
	must.Do(t, credential.CopyMasked(&got, src, make([]byte, credential.LongestSecret()+1)))
	if got.String() != "It had Bearer ***************." {
		t.Errorf("it came as %s", &got)
	}
}

func TestAKeyInAnEndpointsURLIsMasked(t *testing.T) {
	for quoted, want := range map[string]string{
		"/mcp?api_key=only-the-gateway":             "/mcp?api_key=****************",
		"/mcp?v=2&c=4eC39HqLyjWDarjt":               "/mcp?v=2&c=****************",
		"/s/4eC39HqLyjWDarjt/mcp":                   "/s/****************/mcp",
		"/streamable-http/mcp?project=4eC39HqLyjWD": "/streamable-http/mcp?project=4eC39HqLyjWD",
		"/servers/sequentialthinking/mcp":           "/servers/sequentialthinking/mcp",
	} {
		if got := newUpstream(t, "http://127.0.0.1"+quoted).Mask([]byte(quoted)); string(got) != want {
			t.Errorf("%s came as %s, want %s", quoted, got, want)
		}
	}
}

func BenchmarkMask(b *testing.B) {
	text := bytes.Repeat([]byte(`{"id": "cus_9s6XKzkNRiz8i3", "note": "only the owner knows"}, `), 512)
	for name, line := range map[string]string{
		"key": "X-Key: sk_live_4eC39HqLyjWDarjtT1zdp7dc", "words": "X-Key: only-the-proxy-knows",
		"half a key": "X-Key: 9s6XKzLyjWDarjtT1zdp7dc",
	} {
		credential := credentialOf(b, line)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				credential.Mask(text)
			}
		})
	}
}

func TestAReadsEndDoesNotChangeWhatATokenIsTakenFor(t *testing.T) {
	const header = "eyJhbGciOiJSUzI1NiJ9."
	jwt := func(claims string) string {
		return header + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".Zr9Lx4Vb"
	}
	words := strings.Repeat(" and so on", 20)
	for own, quoted := range map[string]struct{ text, secret string }{
		"4eC39HqLyjWDarjt": {"a Bearer Zr9Lx4Vb8Nc3Jd7Q" + words, "Zr9Lx4Vb8Nc3Jd7Q"},
		"at_4eC39HqLyjWD":  {"an at_Zr9Lx4Vb8Nc3" + words, "Zr9Lx4Vb8Nc3"},
		jwt(`{"sub":"a"}`): {text: `["` + jwt(`{"path":"`+words+`"}`) + `"]`},
		jwt(`{"sub":"b"}`): {jwt(`{"sub":"b","n":1}`) + words, jwt(`{"sub":"b","n":1}`)[len(header):]},
	} {
		credential := must.Get((&Secrets{token: own}).credential(nil))
		want := strings.Replace(quoted.text, quoted.secret, strings.Repeat("*", len(quoted.secret)), 1)
		for at := range len(quoted.text) {
			var got bytes.Buffer
			src := io.MultiReader(strings.NewReader(quoted.text[:at]), strings.NewReader(quoted.text[at:]))
			err := credential.CopyMasked(&got, src, make([]byte, credential.LongestSecret()+1+at))
			if !stopsBeforeAsterisks(got.String(), err, want) {
				t.Errorf("divided at %d, it came as %s, want %s", at, &got, want)
				break
			}
		}
	}
}

func TestAKeyInABasesPath(t *testing.T) {
	const key, id = "123456:ABC-DEF1234ghIkl", "AC0123456789abcdef0123456789abcdef"
	for _, c := range []struct{ path, file, want string }{
		{"/bot" + key, "X-A: 1", "withheld"},
		{"/v3/" + id, "X-A: 1", "withheld"},
		{"/hooks/" + id, "X-Key: the-other-secret", "withheld"},
		{"/v3/" + id, "public = " + id, "/v3/" + id},
		{"/bot" + key, "secret = " + key, "/" + strings.Repeat("*", len("bot"+key))},
		{"/plain-words-only", "secret = plain-words-only", "/****************"},
		{"/2010-04-01/Accounts/" + id, "X-A: 1", "/2010-04-01/Accounts/" + id},
		{"/api/2024-02-15-preview", "X-A: 1", "/api/2024-02-15-preview"},
	} {
		upstream := must.Get(NewWith("http://127.0.0.1"+c.path, keeperOf(t, c.file).Current(), nil))
		got := []byte(c.path)
		if upstream.MaskSecrets(got) != nil {
			got = []byte("withheld")
		}
		if isOpen := upstream.CheckURLIsOpen() == nil; string(got) != c.want || isOpen != (c.want == c.path) {
			t.Errorf("with %q, %s came as %s, and is open to all: %v", c.file, c.path, got, isOpen)
		}
	}
}
