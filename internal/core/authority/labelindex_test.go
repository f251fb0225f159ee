package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// selected returns the roots on all pages of a request to the shard of the given root.
func (g *rig) selected(near ident.Root, labels map[string]string, issuer string) (roots []ident.Root, pages int) {
	for after := []byte(nil); pages == 0 || after != nil; pages++ {
		reply, err := g.ask(near, &pb.SelectRoots{Labels: labels, Issuer: issuer, After: after})
		g.want(err, "")
		for _, root := range reply.(*pb.RootPage).Roots {
			roots = append(roots, ident.NewRoot(root.Root, root.Epoch))
		}
		after = reply.(*pb.RootPage).Next
	}
	return roots, pages
}

// labelled creates roots of one team in one shard. Each user has every thousandth.
func (g *rig) labelled(count int) (roots []ident.Root) {
	for i := range count {
		root := g.nameIn(fmt.Sprint("r", i), 0)
		labels := map[string]string{"team": "all", "usér": fmt.Sprint("Ada", i%1000, "@example.com")}
		_, err := g.ask(root, &pb.Authorize{Root: root.Name(), Services: mail, Actor: issuer.name, Labels: labels})
		g.want(err, "")
		roots = append(roots, root)
	}
	return roots
}

func TestASelectorFindsLiveRootsWithoutPassingOverTheOthers(t *testing.T) {
	g := newRig(t)
	roots := g.labelled(pageReads + 100)
	g.want(g.authorize(operator, roots[5]), "")
	check := func(when string, maxPages int) {
		t.Helper()
		user := map[string]string{"team": "all", "use\u0301r": " ada7@EXAMPLE.com"}
		want := slices.Sorted(slices.Values([]ident.Root{roots[7], roots[1007], roots[2007]}))
		if got, pages := g.selected(roots[0], user, issuer.name); !slices.Equal(got, want) || pages > maxPages {
			t.Errorf("%s, the user has %v, on %d pages", when, got, pages)
		}
		if got, pages := g.selected(roots[0], nil, operator.name); !slices.Equal(got, roots[5:6]) || pages > maxPages {
			t.Errorf("%s, the key that got a token later has %v, on %d pages", when, got, pages)
		}
		got, _ := g.selected(roots[0], map[string]string{"team": "all"}, issuer.name)
		if !slices.Equal(got, slices.Sorted(slices.Values(roots))) {
			t.Errorf("%s, the team has %d of %d roots", when, len(got), len(roots))
		}
	}
	check("at first", 1)
	g.restart()
	set := g.shardOf(roots[0]).machine.unacknowledged
	for range len(roots) {
		if set.unfiled.Len() > 0 {
			check("while the roots are read again", 2)
			g.now += time.Millisecond
		}
	}
	check("after a restart", 1)

	before := set.filed.Len()
	g.want(g.cut(roots[5]), "")
	if left := before - set.filed.Len(); left != 4 {
		t.Errorf("an acknowledged root has left %d of its two labels and two issuers", left)
	}
}

func BenchmarkSelectAmongLiveRoots(b *testing.B) {
	g := newRig(b)
	near := g.labelled(250_000)[0]
	for b.Loop() {
		if roots, _ := g.selected(near, map[string]string{"usér": "Ada7@example.com"}, ""); len(roots) != 250 {
			b.Fatal(len(roots))
		}
	}
}
