package stopreport

import "testing"

func TestUsersTextStaysOneWordOfACommand(t *testing.T) {
	for operand, want := range map[string]string{
		"run-1":        `run-1`,
		"a b; rm -r ~": `'a b; rm -r ~'`,
		"it's $(id)":   `'it'\''s $(id)'`,
		"--yes":        `-- --yes`,
		"\u202e1'":     `$'\342\200\256\61\47'`,
	} {
		got := CommandLine("my cluster.json", "certificate", operand)
		want = "rootfence certificate --cluster 'my cluster.json' " + want
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
