package incident

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// clusterOf is a cluster in which each of the roots has two epochs.
func clusterOf(roots ...string) Lookup {
	return func(_ context.Context, asked *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		if !slices.Contains(roots, asked.Root) || asked.Epoch > 2 {
			return nil, reason.NotFound.Errorf("no such root")
		}
		if asked.Epoch == 1 {
			return &apiv1.Revocation{Root: asked.Root, Epoch: 1, State: "acknowledged"}, nil
		}
		return &apiv1.Revocation{Root: asked.Root, Epoch: 2, State: "live"}, nil
	}
}

func resolveText(text string, cluster Lookup) ([]string, error) {
	return resolveColumn(text, "", cluster)
}

func resolveColumn(text, column string, cluster Lookup) (names []string, err error) {
	list, err := ParseList("list.csv", []byte(text), column)
	if err != nil {
		return nil, err
	}
	set, err := list.Resolve(context.Background(), cluster)
	for _, r := range set {
		names = append(names, Name(r))
	}
	return names, err
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for name, text := range map[string]string{
		"clean":                 "a\nb c\n",
		"no last newline":       "a\nb c",
		"CRLF":                  "a\r\nb c\r\n",
		"CR":                    "a\rb c\r",
		"blank lines":           "\n \n\u00a0\na\n\n,,\n\"\"\nb c\n\n",
		"stray spaces":          "  a\t\n\u00a0b\u00a0c\u200b \n",
		"joined files":          "a\n\ufeffb c\n",
		"quotes":                "\"a\"\n' b c'\n",
		"curly quotes":          "“a”\n=\"b c\"\n",
		"text marker":           "'a\nb c\n",
		"repeats":               "b c\na\na \n\"a\"\n",
		"empty columns":         "a,,\n\"b c\";\n",
		"lone header":           "Root ID\na\nb c\n",
		"table":                 "owner,root,note\nx,a,\"one, \"\"two\"\"\nthree\"\n,b c\n,,\n",
		"semicolons":            "sep=;\r\nROOT;note\r\na;1,5\r\nb c;caf\xe9\r\n",
		"tabs":                  "id\towner\na\tx\n b c \ty\n",
		"spaced cells":          "owner, root\nx, a\ny, b c\n",
		"epochs":                "root,epoch\na,2.0\nb c,\n",
		"repeated header":       "root,epoch\na,2\nroot,epoch\nb c,2\n",
		"root before id":        "id,root\nother,a\nother,b c\n",
		"header, empty column":  "root,\na,\nb c,\n",
		"title":                 "Leaked keys, 5 January\n\nroot,note\na,x\nb c,y\n",
		"title of one column":   "Leaked keys\nroot\na\nb c\n",
		"title with a colon":    "To revoke:\na\nb c\n",
		"comments":              "# leaked\na  # first\n#other\n  # root,epoch\nb c\n",
		"comments in a table":   "# root,epoch\nroot,note\na,x\n# don't \"touch\n#other,y\nb c,z\n",
		"a column of numbers":   "#,root\n#1,a\n#2,b c\n",
		"Export-Csv":            "#TYPE System.Object\r\n\"root\",\"n\"\r\n\"a\",\"1\"\r\n\"b c\",\"2\"\r\n",
		"Format-Table":          "\r\nRunId\r\n-----\r\na    \r\nb c  \r\n\r\n",
		"Format-Table, columns": "\n   n root epoch note\n   - ---- ----- ----\n1234 a        2 x y\n   2 b c      2\n",
		"as root list prints":   "ROOT  EPOCH  STATE  NOT STOPPED\na     2      live   -\nb c   2      live   -\n",
		"Markdown":              "| root | note |\n|---|---|\n| a | x |\n| b c | y |\n",
		"pasted from a chat":    "```csv\nn,root\n1,a\n2,b c\n```\n",
		"a quoted tab":          "note\troot\n\"x\ty\"\ta\nz\tb c\n",
		"as revoke prints":      "a/2\n\"b c/2\"\n",
		"a quoted word":         "note,root\nsaid \"hi\",a\n\"hi\" he said,b c\n",
		"quotes among tabs":     "x\ty\troot\n\"5\tinch\"\ta\n\"open\t\tb c\n",
		"a note of two lines":   "root\tnote\na\t\"one\ntwo\"\nb c\t\n",
		"space before a quote":  "note, root\nx, \"a\"\n \"y, z\", b c\n",
	} {
		if got, err := resolveText(text, clusterOf("a", "b c", "other")); err != nil ||
			!slices.Equal(got, []string{"a/2", "b c/2"}) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestListsThatCannotBeSettledNameLineAndCause(t *testing.T) {
	cluster := clusterOf("a", "b", "x", "x ", "id", "b/1", "#7")
	for text, causes := range map[string][]string{
		"a\nbb\n\nA\nb\n":      {`line 2: there is no root "bb"`, `line 4: there is no root "A"`},
		"agent\na\n":           {"line 1:", "if this is a header"},
		"a,b\n":                {"line 1:", "one root on each line"},
		"a,1\nb,1\n":           {"line 1:", "line 2:", `column "root"`},
		"a\nx \n":              {`line 2: it may mean the root "x " or the root "x"`},
		"id\na\n":              {"line 1:", "may be a header"},
		"b,x\nroot,note\na,\n": {"line 1:", "seems to be a title, yet names a root"},
		"Leaked keys\na\n":     {"line 1:", `put "# " before it`},
		"root\tnote\na\t\"5 inch\nb\tdisk\nx\tdrive\"\n": {"line 2:", "runs on to line 4"},
		"root\tnote\na\t\"5 inch\nmisspelt\tdrive\"\n":   {"line 2:", "runs on to line 3"},
		"root,note\na,\"5 inch\nb,drive\"\n":             {"line 3:", "inside the quotes that line 2 opens"},
		"id,run_id\na,b\n":                               {`the columns "id" and "run_id"`, "--column"},
		"id,run_id\n1,b\n":                               {`the columns "id" and "run_id"`, "--column"},
		"run_id,owner\na,me\n":                           {"line 1:", "--column"},
		"root,old_epoch\na,1\n":                          {`line 1: the column "old_epoch" may hold`},
		"root,epoch,root_epoch\na,1,2\n":                 {"line 1: two columns"},
		"b\nmisspelt\nroot,note\na,\n":                   {"line 1:", "seems to be a title"},
		"misspelt\n---\na\n":                             {`line 1: there is no root "misspelt"`},
		"channel,root\n#ops,a\nx,b\n":                    {"line 2:", "may be a row or a comment"},
		"a/3\n":                                          {`no epoch 3 of "a"`},
		"root,epoch\na/1,2\n":                            {"line 2:"},
		"b/1\n":                                          {`it may mean the root "b/1" or epoch 1 of the root "b"`},
		"#7\n#8\n":                                       {`line 2: there is no root "#8"`},
		"# a\n----\n":                                    {"names no root"},
		"root,note\na,\"open\nb,\n":                      {"line 2: a quote is not closed"},
		"root,note\na,\nb":                               {"line 3: the file ends inside"},
		"root;epoch\na;1,000\n":                          {"line 2: the epoch"},
		"root,note\na,b,c\n":                             {"line 2: it has 3 cells"},
		"root,note\na,\"1\n2\"\n,b\n":                    {"line 4: its root cell is empty"},
		"root,Root ID\na,b\n":                            {"line 1: two columns"},
		"root,epoch\na,0\nb,one\nb,3\n": {"line 2: the epoch", "line 3: the epoch", "line 4:",
			"epoch 3"},
		"a\ncaf\xe9\n":                     {"line 2:", "not UTF-8"},
		"a\n" + strings.Repeat("y", 129):   {"line 2:", "129 bytes"},
		"a\n\x1b[2Jb\n":                    {"line 2:", "control character"},
		`{"root":"a","epoch":1}`:           {"line 1:", "not JSON"},
		"a\x00\n\x00":                      {"not plain text"},
		"\n\n":                             {"names no root"},
		"root,epoch\n":                     {"names no root"},
		strings.Repeat("\n", maxEntries+1): {"lines; split it"},
	} {
		got, err := resolveText(text, cluster)
		for _, cause := range causes {
			if len(got) > 0 || err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%.60q: got %q and %v, want %q", text, got, err, cause)
			}
		}
	}
}

func TestTheColumnsThatAreRead(t *testing.T) {
	for _, c := range []struct{ text, column, want, note string }{
		{"root_id,root_epoch\na,1\n", "", "a/1", `column "root_id", and their epochs in "root_epoch"`},
		{"id,owner_id\na,7\n", "", "a/2", `column "id", each at its newest epoch`},
		{"root,epoch\nb/1,1\n", "", "b/1/1", `column "root"`},
		{"root,note\na/1,x\n", "", "a/1", `column "root"`},
		{"id,run_id\na,b\n", "run_id", "b/2", `column "run_id"`},
		{"id,run_id\na,b\n", "id", "a/2", `column "id"`},
		{"root;Run ID;run_epoch\na;b;1\n", "run id", "b/1", `column "Run ID", and their epochs in "run_epoch"`},
		{"root,root_id\na,b\n", "root_id", "b/2", `column "root_id"`},
		{"Leaked\nrun_id\nb\n", "run_id", "b/2", `line 1 ("Leaked")`},
	} {
		list, err := ParseList("list.csv", []byte(c.text), c.column)
		if err != nil {
			t.Fatal(err)
		}
		set, err := list.Resolve(t.Context(), clusterOf("a", "b", "b/1"))
		if err != nil || set.Some() != c.want || !strings.Contains(strings.Join(list.Notes, "\n"), c.note) {
			t.Errorf("%q: got %q, %v and the notes %q; want %s and %s", c.text, set.Some(), err, list.Notes, c.want,
				c.note)
		}
	}
	_, err := resolveColumn("root,note\na,b\n", "run_id", clusterOf("a"))
	if err == nil || !strings.Contains(err.Error(), `no column "run_id"`) {
		t.Errorf("a column that is missing gave %v", err)
	}
}

func TestAClusterThatDoesNotAnswerIsNoMisspelling(t *testing.T) {
	_, err := resolveText("a\n", func(context.Context, *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		return nil, reason.Unavailable.Errorf("no leader")
	})
	if !errors.Is(err, reason.Unavailable) {
		t.Fatal(err)
	}
}

func TestAccentsMayBeComposedOrNot(t *testing.T) {
	got, err := resolveText("Zoe\u0308\ncaf\u00e9\n", clusterOf("Zo\u00eb", "cafe\u0301"))
	if !slices.Equal(got, []string{"Zo\u00eb/2", "cafe\u0301/2"}) {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestArgumentsAreExact(t *testing.T) {
	set, err := Named([]string{"x "}, 1).Resolve(t.Context(), clusterOf("x", "x "))
	if err != nil || len(set) != 1 || Name(set[0]) != "x /1" {
		t.Fatalf("got %v, %v", set, err)
	}
}

// FuzzSheet holds that no cell acts, and that our own CSV names the same root when it is read back.
func FuzzSheet(f *testing.F) {
	for _, id := range []string{"a", "=1+1", "+1", "-1", "@SUM(A1)", " =x", `"=x`, "a;=x", `a;"@x`, "＝1",
		"'=x", "a,b",
		`a"b`, "\u202egnp", "👩\u200d👧", `\u0041`, "root", "# a", "#a,b", "--", "a/1", "\t=x", "\x1b[2J"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		cell := defuse(id)
		for part := range strings.SplitSeq(cell, ";") {
			if strings.IndexAny(strings.TrimLeft(part, "\" \u00a0"), formulaStarts) == 0 ||
				certificate.Printable(part) != part {
				t.Fatalf("%q gives the cell %q", id, cell)
			}
		}
		if limits.Text("id", id, limits.RootName) != nil {
			return
		}
		var file strings.Builder
		sheet := NewSheet(&file)
		sheet.Row("root", "epoch")
		sheet.Row(id, "1")
		if err := sheet.Flush(); err != nil {
			t.Fatal(err)
		}
		// An id that is blank, or that is partly escaped already, is refused by line. None may be taken for another.
		got, err := resolveText(file.String(), clusterOf(id))
		if mayRefuse := cell != id && restore(cell) != id || trimBlanks(id) == ""; err != nil && mayRefuse {
			return
		}
		if !slices.Equal(got, []string{id + "/1"}) {
			t.Fatalf("%q reads back as %q, %v", file.String(), got, err)
		}
	})
}

func FuzzList(f *testing.F) {
	for _, text := range []string{"a\nb\n", "root,epoch\n\"a\",1\n", "x\n\nid;root\n\"", "sep=,"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := resolveText(text, clusterOf("a", "b")); (err == nil) != (len(got) > 0) {
			t.Fatalf("got %q and %v, want roots or an error", got, err)
		}
	})
}
