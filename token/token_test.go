package token_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

var (
	master  = []byte("a master key for tests")
	cluster = [8]byte{1, 2, 3, 4, 5, 6, 7, 8}
	carrier = ident.Carrier{Birth: ident.NewRoot("run/7", 2), Ordinal: 41}
)

func authorityKeys() *token.Keyring {
	return &token.Keyring{Cluster: cluster, Generation: 1, Active: 1, Masters: map[uint16][]byte{1: master}}
}

func sinkKeys(service string) *token.Keyring {
	return &token.Keyring{
		Cluster: cluster, Generation: 1,
		Derived: map[string]map[uint16][]byte{service: {1: token.DeriveKey(master, service)}},
	}
}

func verify(keys *token.Keyring, text, audience string) error {
	parsed, err := token.Parse(text)
	if err != nil {
		return err
	}
	return keys.Verify(parsed, audience)
}

func TestASinkVerifiesAlone(t *testing.T) {
	text := authorityKeys().Mint(carrier, []string{"mail", "pay"})
	if parsed, err := token.Parse(text); err != nil || parsed.Carrier != carrier {
		t.Fatalf("parsed %+v, %v", parsed, err)
	}
	if err := verify(sinkKeys("pay"), text, "pay"); err != nil {
		t.Fatal(err)
	}
	if err := verify(sinkKeys("jobs"), text, "jobs"); !errors.Is(err, reason.Forbidden) {
		t.Fatalf("a service outside the token gave %v", err)
	}
}

func TestANarrowedTokenNeitherSpawnsNorSpendsElsewhere(t *testing.T) {
	keys := authorityKeys()
	whole, _ := token.Parse(keys.Mint(carrier, []string{"mail", "pay"}))
	narrow, err := whole.Narrow("pay", "pay")
	if err != nil || strings.Count(narrow, "~") != 1 {
		t.Fatalf("narrowed to %q, %v", narrow, err)
	}
	for audience, want := range map[string]reason.Reason{
		"pay": "", "mail": reason.Forbidden, token.Authority: reason.Forbidden,
	} {
		if err := verify(keys, narrow, audience); reason.Of(err) != want {
			t.Errorf("%s: got %v, want %q", audience, err, string(want))
		}
	}
}

func TestForeignAndForgedTokensAreRefused(t *testing.T) {
	for name, change := range map[string]func(*token.Keyring){
		"another cluster":    func(k *token.Keyring) { k.Cluster[0]++ },
		"another generation": func(k *token.Keyring) { k.Generation++ },
		"another master key": func(k *token.Keyring) { k.Masters[1] = []byte("guess") },
		"an unknown key id":  func(k *token.Keyring) { k.Active, k.Masters[9] = 9, master },
		"a sink's own key":   func(k *token.Keyring) { k.Masters[1] = token.DeriveKey(master, "pay") },
	} {
		forger := authorityKeys()
		change(forger)
		err := verify(sinkKeys("pay"), forger.Mint(carrier, []string{"pay"}), "pay")
		if !errors.Is(err, reason.Unauthenticated) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnyCutOrChangedCharacterIsRefused(t *testing.T) {
	text := authorityKeys().Mint(carrier, []string{"mail", "pay", "tickets"})
	for i := range len(text) {
		for _, damaged := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if err := verify(sinkKeys("mail"), damaged, "mail"); !errors.Is(err, reason.Unauthenticated) {
				t.Fatalf("%q gave %v", damaged, err)
			}
		}
	}
	if _, err := token.Parse(text + strings.Repeat("a", token.MaxLen)); !errors.Is(err, reason.TooLarge) {
		t.Fatalf("an oversized token gave %v", err)
	}
}

func FuzzParse(f *testing.F) {
	keys := authorityKeys()
	f.Add(keys.Mint(carrier, []string{"mail", "pay"}))
	f.Add(keys.Mint(ident.Carrier{Birth: ident.NewRoot(strings.Repeat("r", ident.MaxRootName), 1)}, nil))
	f.Add(token.Prefix + "..~.00000000")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := token.Parse(text)
		if err != nil || keys.Verify(parsed, "pay") != nil {
			return
		}
		if parsed.Carrier != carrier {
			t.Fatalf("%q verifies for %s, for which nothing was minted", text, parsed.Carrier)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	keys, text := sinkKeys("pay"), authorityKeys().Mint(carrier, []string{"pay"})
	for b.Loop() {
		if err := verify(keys, text, "pay"); err != nil {
			b.Fatal(err)
		}
	}
}

func TestALayoutIsPassedOnAndCannotBeChanged(t *testing.T) {
	whole, _ := token.Parse(authorityKeys().MintIn(token.Birth{Layouts: ident.Layouts{"pay": 17}}, carrier,
		[]string{"mail", "pay"}))
	text, _ := whole.Narrow("pay")
	narrowed, _ := token.Parse(text)
	err := verify(sinkKeys("pay"), text, "pay")
	if err != nil || narrowed.Layout("pay") != 17 || whole.Layout("mail") != 0 {
		t.Fatalf("%s has the layout %d: %v", text, narrowed.Layout("pay"), err)
	}
	body := text[:strings.LastIndexByte(text, '~')]
	for _, layout := range []string{"", "~", "~0", "~16", "~017", "~+17", "-17", "~17~17", "~4294967313"} {
		altered := fmt.Sprintf("%s%s.%08x", body, layout, crc32.ChecksumIEEE([]byte(body+layout)))
		parsed, err := token.Parse(altered)
		if err != nil {
			t.Fatal(err)
		}
		if err := sinkKeys("pay").Verify(parsed, "pay"); reason.Of(err) != reason.Unauthenticated {
			t.Errorf("with %q in place of its layout: %v", layout, err)
		}
	}
}
