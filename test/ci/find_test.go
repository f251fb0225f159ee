package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func namesOf(jobs []*job) (names []string) {
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return names
}

func TestChoosing(t *testing.T) {
	setup, link := &job{name: "setup"}, &job{name: "link:test:a"}
	all := []*job{setup, link, {name: "test:a", needs: []*job{link}, after: []*job{setup}}, {name: "case:b"}}
	all[3].needs = []*job{setup}
	for _, c := range []struct{ patterns, skip, want string }{
		{"", "", "setup link:test:a test:a case:b"},
		{"^test:", "", "link:test:a test:a"},
		{"^test: :b$", "^setup", "link:test:a test:a case:b"},
		{"^test: misspelt", "", ""},
		{"^test:", "a", ""},
		{"(", "", ""},
		{"^test: -?b", "", ""},
	} {
		chosen, err := choose(all, strings.Fields(c.patterns), c.skip)
		if got := strings.Join(namesOf(chosen), " "); got != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%+v chose %q, with %v", c, got, err)
		}
	}
}

// This program stands for a package. Its parts must together run each of the sample's tests once.
func TestThePartsOfAPackageHaveEachTestOnce(t *testing.T) {
	const sample = "CI_TEST_SAMPLE"
	if os.Getenv(sample) != "" {
		for _, name := range []string{"a", "a b", "a,c", "d"} {
			t.Run(name, func(*testing.T) {})
		}
		return
	}
	self := t.Name()
	times := table{"p:" + self + "/a": {}, "p:" + self + "/a,c": {}, "p:TestChoosing": {}, "p:TestGone": {}, "pp:T": {}}
	var ran []string
	for _, p := range partsOf("p", times) {
		// A later flag replaces the first, which keeps the package's own job from running every other test here.
		flags := append([]string{"-test.v", "-test.run=" + self + "|TestChoosing"}, p.flags...)
		command := exec.CommandContext(t.Context(), must.Get(os.Executable()), flags...)
		command.Env = append(os.Environ(), sample+"=1")
		ran = append(ran, regexp.MustCompile(`(?m)(/\S+|TestChoosing) \(`).FindAllString(
			string(must.Get(command.Output())), -1)...)
	}
	if slices.Sort(ran); strings.Join(ran, "") != "/a (/a,c (/a_b (/d (TestChoosing (" {
		t.Errorf("the parts ran %q", ran)
	}
}

func TestRecordingKeepsWhatWasNotMeasured(t *testing.T) {
	old, fresh := timing{seconds(4), seconds(2), 0.5}, newTiming(seconds(10), seconds(25))
	jobs := []*job{{name: "measured"}, {name: "failed"}, {name: "new"}}
	path := filepath.Join(t.TempDir(), "times.txt")
	before := table{"measured": old, "failed": old, "gone": old}
	must.Do(t, before.updated(jobs, table{"measured": fresh, "new": fresh}).write(path))
	want := table{"measured": fresh, "failed": old, "new": fresh}
	if got := must.Get(readTable(path)); !reflect.DeepEqual(got, want) {
		t.Errorf("the table is %v", got)
	}
}
