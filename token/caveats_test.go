package token

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func scoped(lists ...[]string) (c Caveats) {
	for _, patterns := range lists {
		c = must.Get(c.ForChild(patterns))
	}
	return c
}

func TestACallMustMatchEveryScope(t *testing.T) {
	parent := []string{"POST /v1/mail/*", "tool:read_*"}
	child := scoped(parent, []string{"post /v1/mail/drafts/*"})
	for _, c := range []struct {
		caveats Caveats
		call    string
		want    reason.Reason
	}{
		{"", "", ""},
		{scoped(parent), "POST /v1/mail/send", ""},
		{scoped(parent), "tool:read_file", ""},
		{scoped(parent), NoCall, ""},
		{scoped(parent), "DELETE /v1/mail/1", reason.Forbidden},
		{scoped(parent), "POST /v1/mail/../keys", reason.Forbidden},
		{scoped(parent), "read_file", reason.Forbidden},
		{scoped(parent), "", reason.Forbidden},
		{scoped([]string{"* /*"}), "", reason.Forbidden},
		{scoped([]string{"* /*"}), "resources/read", reason.Forbidden},
		{scoped([]string{"* /*", "tool:*"}), "", reason.Forbidden},
		{scoped([]string{"* /*", "tool:*"}), "resources/read", reason.Forbidden},
		{child, "POST /v1/mail/drafts/1", ""},
		{child, "POST /v1/mail/send", reason.Forbidden},
		{child, "tool:read_file", reason.Forbidden},
		{scoped(parent) + "allow\ttool:*\n", "tool:write_file", reason.Forbidden},
		{"allow\n", "tool:read_file", reason.Forbidden},
		{scoped(parent) + "until\t2030\n", "tool:read_file", reason.Forbidden},
		{"until\t2030\n", NoCall, reason.Forbidden},
	} {
		if err := c.caveats.Check(c.call); reason.Of(err) != c.want {
			t.Errorf("%q under %q: got %v, want %q", c.call, c.caveats, err, c.want)
		}
	}
}

func TestAChildCanOnlyNarrow(t *testing.T) {
	parent := scoped([]string{"POST /v1/mail/*", "tool:read_*"})
	for asked, want := range map[string]reason.Reason{
		"POST /v1/mail/*": "", "POST /v1/mail/*/send": "", "tool:read_f*": "",
		"* /v1/mail/*": reason.Forbidden, "POST /v1/*": reason.Forbidden, "POST /*/mail/a": reason.Forbidden,
		"tool:*": reason.Forbidden, "tool:*read_": reason.Forbidden,
		"": reason.Invalid, NoCall: reason.Invalid, "tool:read_a\nallow\ttool:*": reason.Invalid,
	} {
		child, err := parent.ForChild([]string{asked})
		if reason.Of(err) != want || err == nil && !strings.HasPrefix(string(child), string(parent)) {
			t.Errorf("%q: got %q and %v, want %q", asked, child, err, want)
		}
	}
	for _, same := range [][]string{nil, {"tool:read_*", "POST /v1/mail/*"}} {
		if child := must.Get(parent.ForChild(same)); child != parent {
			t.Errorf("%q gives %q", same, child)
		}
	}
}

func keyrings() (authority, mail *Keyring) {
	master := []byte("master")
	return &Keyring{Masters: map[uint16][]byte{0: master}},
		&Keyring{Derived: map[string]map[uint16][]byte{"mail": {0: DeriveKey(master, "mail")}}}
}

var someCarrier = ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}

func TestTheMACsCoverTheCaveats(t *testing.T) {
	authority, mail := keyrings()
	mint := func(c Caveats) Token {
		return must.Get(Parse(authority.MintIn(Birth{Caveats: c}, someCarrier, []string{"mail"})))
	}
	limited := mint(scoped([]string{"tool:read_*"}))
	must.Do(t, mail.Verify(must.Get(Parse(must.Get(limited.Narrow("mail")))), "mail"))
	for _, other := range []Caveats{"", "allow\ttool:*\n"} {
		spliced := must.Get(Parse(withChecksum([]byte(mint(other).head + limited.macs))))
		if err := mail.Verify(spliced, "mail"); reason.Of(err) != reason.Unauthenticated {
			t.Errorf("with the caveats %q: got %v", other, err)
		}
	}
	if err := authority.Verify(mint("until\t2030\n"), Authority); reason.Of(err) != reason.Forbidden {
		t.Errorf("an unknown caveat: got %v", err)
	}
}

func TestTheLargestScopeFitsTheLargestToken(t *testing.T) {
	var caveats Caveats
	for n := 190; ; n++ {
		more, err := caveats.ForChild([]string{"tool:" + strings.Repeat("a", n%195) + "*", "tool:*"})
		if reason.Of(err) == reason.TooLarge {
			break
		}
		must.Do(t, err)
		caveats = more
	}
	birth := Birth{Caveats: caveats + Caveats(strings.Repeat("\n", MaxCaveats-len(caveats)))}
	var services []string
	for n := range 64 {
		services = append(services, fmt.Sprintf("%040d", n))
	}
	authority, _ := keyrings()
	text := authority.MintIn(birth, ident.Carrier{Birth: ident.NewRoot(strings.Repeat("r", 128), 1)}, services)
	if must.Get(Parse(text)).Caveats != birth.Caveats || len(text)+len(services)*layoutChars > MaxLen {
		t.Errorf("the token has %d bytes", len(text))
	}
}

func TestOnlyItsServiceOpensASealedToken(t *testing.T) {
	authority, mail := keyrings()
	text := authority.MintIn(Birth{Caveats: scoped([]string{"tool:*"})}, someCarrier, []string{"mail", "sms"})
	parsed := must.Get(Parse(text))
	sealed := must.Get(parsed.Seal("mail"))
	if opened := must.Get(mail.Open(sealed, "mail")); opened != text {
		t.Errorf("it opens as %s", opened)
	}
	for _, mac := range parsed.Audiences() {
		if strings.Contains(sealed, mac) {
			t.Errorf("%s holds a MAC", sealed)
		}
	}
	other := must.Get(Parse(authority.Mint(ident.Carrier{Birth: someCarrier.Birth, Ordinal: 2}, nil)))
	relabelled := strings.Replace(sealed, parsed.head[len(Prefix):], other.head[len(Prefix):], 1)
	for name, c := range map[string][2]string{
		"another service's":      {must.Get(parsed.Seal("sms")), "mail"},
		"with no key":            {must.Get(parsed.Seal("sms")), "sms"},
		"under another's claims": {relabelled, "mail"},
		"cut short":              {sealed[:len(sealed)-4], "mail"},
		"not sealed":             {text, "mail"},
		"empty":                  {"", "mail"},
	} {
		if _, err := mail.Open(c[0], c[1]); reason.Of(err) != reason.Unauthenticated {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
