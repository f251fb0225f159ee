package certificate

import (
	"crypto/sha256"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func packedHistory() *history {
	h := quiescent()
	h.Services = []string{"chat", "mail", "payments"}
	return h
}

// The bytes are spelled out from docs/development/certificate-format.md.
func TestAPackedManifestHasTheDocumentedDigest(t *testing.T) {
	root := ident.NewRoot("r", 1)
	h := newHistory(root)
	h.Services = []string{"a", "b"}
	first := h.spawn(ident.Carrier{Birth: root}, "x", "task", "a", "b")
	h.spawn(first, "y", "job", "b")
	h.Manifest[1].Shared = true
	want := "rootfence manifest v2\n" + "\x08" + string(root) + "\x02\x01a\x01b" +
		"\x0c" + "\x00\x00\x01x\x00\x03" + "\x01\x00\x01y\x01\x02" + "\x01\x02"
	if got := must.Get(digestManifest(&h.Input)); got != sha256.Sum256([]byte(want)) {
		t.Errorf("the digest is %x", got)
	}
}

func TestTheAuthorityAloneCannotChangeAPackedManifest(t *testing.T) {
	if c := packedHistory().verified(t); len(c.Services) != 3 {
		t.Fatalf("the certificate lists the services %q", c.Services)
	}
	for name, edit := range map[string]func(*Input){
		"no services":     func(in *Input) { in.Services = nil },
		"empty services":  func(in *Input) { in.Services = []string{} },
		"other services":  func(in *Input) { in.Services = []string{"cash", "mail", "payments"} },
		"first format":    func(in *Input) { in.Format = FirstFormat },
		"name":            func(in *Input) { in.Manifest[idle].Name = "other" },
		"kind":            func(in *Input) { in.Manifest[idle].Kind = "job" },
		"unknown kind":    func(in *Input) { in.Manifest[idle].Kind = "other" },
		"parent":          func(in *Input) { in.Manifest[idle].Parent.Ordinal++ },
		"parent's root":   func(in *Input) { in.Manifest[idle].Parent.Birth = otherRoot },
		"scope":           func(in *Input) { in.Manifest[idle].Services = []string{"mail", "payments"} },
		"foreign service": func(in *Input) { in.Manifest[idle].Services = []string{"mail", "other"} },
		"shared":          func(in *Input) { in.Manifest[report].Shared = false },
		"adopted's name":  func(in *Input) { in.Manifest[adopted].Name = "other" },
		"order":           func(in *Input) { in.Manifest[0], in.Manifest[1] = in.Manifest[1], in.Manifest[0] },
		"dropped":         func(in *Input) { in.Manifest = in.Manifest[:adopted] },
	} {
		in := packedHistory().input()
		signed := must.Get(digestManifest(in))
		edit(in)
		if digest, err := digestManifest(in); err == nil && digest == signed {
			t.Errorf("%s: the digest is the same", name)
		}
		if _, err := Issue(in, signers[Authority]); err == nil {
			t.Errorf("%s: a certificate was issued", name)
		}
	}
}
