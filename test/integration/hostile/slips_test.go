//go:build integration

package hostile

import (
	"slices"
	"testing"
)

// With SLIPS, Python's holder gives a 202 as Result(body, 202), and TypeScript's as the answer's own {}.
func TestAnSDKsResultThatHidesIts202(t *testing.T) {
	for _, name := range []string{"python", "typescript"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			careful := adapters[slices.IndexFunc(adapters, func(a *adapter) bool { return a.name == name })]
			careless := *careful
			careless.command = func(r *row, lockFile string) []string {
				return append([]string{"env", "SLIPS=1"}, careful.command(r, lockFile)...)
			}
			for _, v := range run(t, &careless, answered) {
				t.Error(v)
			}
		})
	}
}
