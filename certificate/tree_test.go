package certificate

import (
	"strings"
	"testing"
	"unicode"

	"github.com/rootfence/rootfence/ident"
)

func treeOf(t *testing.T, c *Certificate) string {
	t.Helper()
	var b strings.Builder
	if err := c.WriteTree(&b); err != nil {
		t.Fatal(err)
	}
	if strings.ContainsFunc(b.String(), func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }) {
		t.Fatalf("a control character got through: %q", b.String())
	}
	return b.String()
}

func TestTreeEscapesEveryText(t *testing.T) {
	const hostile = "x\x1b[2J\r\nverdict\u009b\u202e\U000e0041y"
	h := newHistory(ident.NewRoot(hostile, 1))
	h.Reason, h.RevokedBy, h.Final = hostile, hostile, false
	h.admit(h.spawn(ident.Carrier{}, hostile, hostile, "mail"), "mail", hostile)
	h.Releases = []Release{{Carrier: h.spawn(ident.Carrier{}, "b", "job", "mail"), HeldBy: ident.NewRoot(hostile, 2)}}
	h.Manifest[1].Shared = true
	tree := treeOf(t, h.verified(t))
	if strings.Count(tree, "\nverdict") != 1 || !strings.Contains(tree,
		`x\u001b[2J\u000d\u000averdict\u009b\u202e\udb40\udc41y`) {
		t.Fatal(tree)
	}
}

func TestHugeTreeFoldsOnlySettledCarriers(t *testing.T) {
	h := fleet(runRoot, 10_000, 0)
	h.act(h.Manifest[9_999].Carrier, "mail", ident.Unknown)
	tree := treeOf(t, h.verified(t))
	for _, want := range []string{
		"worker-9999 (task run-42/2/10000): indeterminate, 1 unknown (unknown outcome at mail)", "worker-998 (",
		"└─ 9 more: 9 rejected",
	} {
		if !strings.Contains(tree, want) {
			t.Errorf("the tree lacks %q", want)
		}
	}
	if lines := strings.Count(tree, "\n"); lines > 2*treeCarriers+20 {
		t.Errorf("the tree has %d lines", lines)
	}
}

func TestDeepTreeKeepsShortLines(t *testing.T) {
	h := newHistory(runRoot)
	var last ident.Carrier
	for range 10_000 {
		last = h.spawn(last, "step", "task", "mail")
	}
	h.act(last, "mail", ident.Unknown)
	tree := treeOf(t, h.verified(t))
	for line := range strings.Lines(tree) {
		if len(line) > 200 {
			t.Fatalf("a line has %d bytes", len(line))
		}
	}
	if !strings.Contains(tree, "[depth 10000] step (task run-42/2/10000): indeterminate") {
		t.Fatal("the deepest carrier is not shown")
	}
}

func TestTreeShowsACycleOfParents(t *testing.T) {
	h := quiescent()
	h.Manifest[planner].Parent = h.Manifest[refund].Carrier
	h.Manifest[idle].Parent = h.Manifest[idle].Carrier
	tree := treeOf(t, h.verified(t))
	for _, e := range h.Manifest {
		if strings.Count(tree, e.Name+" (") != 1 {
			t.Fatalf("%s is not shown once in\n%s", e.Name, tree)
		}
	}
}

func TestSummaryBoundsItsWaits(t *testing.T) {
	h := pending()
	for range 100 {
		h.admit(h.Manifest[idle].Carrier, "mail", "attempt")
	}
	if tree := treeOf(t, h.verified(t)); !strings.Contains(tree, "waits for  84 more") {
		t.Fatal(tree)
	}
}
