package selector_test

import (
	"maps"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/selector"
)

type labels = map[string]string

func parse(text string) (labels, error) {
	got := labels{}
	return got, selector.ParseLabels(text, got)
}

func TestLabelsAreReadAsPeopleTypeThem(t *testing.T) {
	both := labels{"owner": "ada", "team": "billing"}
	for text, want := range map[string]labels{
		"owner=ada,team=billing":         both,
		" owner = ada , team=billing \r": both,
		`owner="ada",team="billing"`:     both,
		"owner=ada\u00a0\u200b":          {"owner": "ada"},
		"team=a,b":                       {"team": "a,b"},
		"owner=Ada Lovelace,team=a,b":    {"owner": "Ada Lovelace", "team": "a,b"},
		"id=YQ==,team=a":                 {"id": "YQ==", "team": "a"},
		"url=https://x/?a=1&b=2":         {"url": "https://x/?a=1&b=2"},
		`dn="CN=ada,OU=eng"`:             {"dn": "CN=ada,OU=eng"},
		`user=CORP\ada`:                  {"user": `CORP\ada`},
		"owner=o'neil@example.com":       {"owner": "o'neil@example.com"},
	} {
		if got, err := parse(text); err != nil || !maps.Equal(got, want) {
			t.Errorf("%q gives %q (%v), want %q", text, got, err, want)
		}
	}
}

func TestSlipsInLabelsAreRefused(t *testing.T) {
	for _, text := range []string{
		"", "owner", "owner=", "=ada", "owner:ada", "owner=ada,", ",owner=ada", "owner=ada,team=", "owner=ada,,team=a",
		"owner=ada team=a", "owner=ada;team=a", "owner=ada; team = a", "owner=ada\nteam=a", "owner=ada AND team=a",
		"owner==ada", "owner!=ada", "owner='ada'", "owner=“ada”", `"owner=ada"`, "'owner=ada'", `owner="ada`,
		`owner="ada"x`, "{owner=ada}", "owner=*", "owner=ada,owner=bo", "dn=CN=ada,OU=eng", `owner=""`,
	} {
		if got, err := parse(text); err == nil {
			t.Errorf("%q was read as %q", text, got)
		}
	}
}

func TestLists(t *testing.T) {
	for text, want := range map[string][]string{
		"succeeded, partial ": {"succeeded", "partial"},
		"in part,done":        {"in part", "done"},
		`"a,b", "c"`:          {"a,b", "c"},
		"":                    nil, "a,": nil, "a,,b": nil, "a;b": nil, "a|b": nil, "[a,b]": nil, "'a','b'": nil,
		`"a" b`: nil, `"a`: nil, "a\nb": nil,
	} {
		if got, err := selector.ParseList(text); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%q gives %q (%v), want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"a b", "a, b", "a ,b", " a\nb\n", `"a" b`} {
		if got, err := selector.ParseNames(text); !slices.Equal(got, []string{"a", "b"}) {
			t.Errorf("%q gives %q (%v)", text, got, err)
		}
	}
}

func FuzzWhatIsPrintedIsReadBack(f *testing.F) {
	for _, odd := range []string{
		"a,b", "a,b=c", " a", "a=", `"`, `a,"b`, "'a", "*", "a\u202e", "a;", "[a]", "a!", `\`,
	} {
		f.Add(odd, "plain")
		f.Add("plain", odd)
		f.Add("zz"+odd, odd)
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		if name == "" || value == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return
		}
		want := labels{"m": value, name: value}
		printed := certificate.Printable(selector.Spell(want))
		if got, err := parse(printed); err != nil || !maps.Equal(got, want) {
			t.Errorf("%s gives %q (%v), want %q", printed, got, err, want)
		}
		printed = certificate.Printable(selector.SpellList([]string{name, value}))
		if got, err := selector.ParseList(printed); !slices.Equal(got, []string{name, value}) {
			t.Errorf("%s gives %q (%v)", printed, got, err)
		}
	})
}

func TestMatchingAndResembling(t *testing.T) {
	root := labels{"owner": "Ada@Example.com", "team": "billing ", "query": "a,b=c"}
	for text, want := range map[string][2]bool{
		"owner=ada@example.COM,team=billing": {true, true},
		"team=Billing":                       {false, true},
		"Team=billing":                       {false, true},
		"team=billing,sales":                 {false, true},
		"owner=Ada <ada@example.com>":        {false, true},
		"query=a,b=c":                        {false, true},
		"owner=mailto:ada@example.com":       {false, true},
		"owner=*@example.com":                {false, true},
		"team=bill*":                         {false, true},
		"team=sal*":                          {false, false},
		"team=bill":                          {false, false},
		"team=billing,env=prod":              {false, false},
		"owner=billing":                      {false, false},
	} {
		wanted, err := parse(text)
		if got := [2]bool{selector.Matches(root, wanted), selector.Resembles(root, wanted)}; err != nil || got != want {
			t.Errorf("%s matches and resembles: %v (%v), want %v", text, got, err, want)
		}
	}
}
