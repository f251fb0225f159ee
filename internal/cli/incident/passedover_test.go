package incident

import (
	"context"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestNoRootsRowIsTakenForAComment(t *testing.T) {
	for _, text := range []string{
		"#4711,2\nroot,epoch\na,2\n", "root,epoch\n#4711,n/a\na,2\n", "root,epoch\n#4711,9\na,2\n", "#4711,2\na\n",
		"#4711  2\nROOT   EPOCH\na      2\n", "#1,#4711\nnumber,root\n#2,a\n",
	} {
		if names, err := resolveText(text, clusterOf("#4711", "a")); err == nil && len(names) != 2 {
			t.Errorf("%q is read as %q", text, names)
		}
	}
}

func TestSilenceDoesNotShowThatTextNamesNoRoot(t *testing.T) {
	for text, silent := range map[string]string{
		"root,epoch\n#4711 refund,1\na,2\n": "#4711 refund", "#4711 refund\na\n": "#4711 refund",
		"b,1\nroot,epoch\na,2\n": "b", "b:\na\n": "b", "a \n": "a ",
	} {
		list := must.Get(ParseList("list", []byte(text), ""))
		set, err := list.Resolve(t.Context(), func(ctx context.Context, e *apiv1.RootEpoch) (*apiv1.Revocation, error) {
			if e.Root == silent {
				return nil, errSilent
			}
			return clusterOf("a")(ctx, e)
		})
		if err != nil || len(set) != 1 || len(list.unasked) == 0 {
			t.Errorf("%q gives %v, %v, and still has to ask about %v", text, set, err, list.unasked)
		}
	}
}

func TestRowsWithTwoColumnsOfOutcomesAreRefused(t *testing.T) {
	for _, second := range []string{"outcome", "Outcome", "Real outcome", "Key"} {
		text := "service,carrier,key,outcome," + second + "\ncrm,a/1/1,k,unknown,committed\n"
		if _, _, err := ParseRows("rows", []byte(text)); err == nil {
			t.Errorf("the column %q is passed over", second)
		}
	}
}

func TestARowOfARetriedKeyMeansItsOwnAttempt(t *testing.T) {
	attempts := []*apiv1.Receipt{{Key: "k", Outcome: "not_processed"}, {Key: "k", Outcome: "unknown"}}
	for said, want := range map[string]int{"unknown": 1, "failed": 1, "": 1, "not_processed": 0} {
		rows := &Rows{rows: []row{{line: 1, Key: "k", Outcome: said}}}
		got, err := rows.pick(slices.Clone(attempts[1:]), map[int][]*apiv1.Receipt{1: attempts}, "failed")
		if err != nil || len(got) != want {
			t.Errorf("a row that says %q means %v, %v", said, got, err)
		}
	}
}
