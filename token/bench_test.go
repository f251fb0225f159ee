package token

import (
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkAdmit is all that a sink does with a token.
func BenchmarkAdmit(b *testing.B) {
	authority, mail := keyrings()
	scope := scoped([]string{"POST /v1/mail/*", "tool:read_*"})
	for name, caveats := range map[string]Caveats{"plain": "", "scoped": scope} {
		whole := must.Get(Parse(authority.MintIn(Birth{Caveats: caveats}, someCarrier, []string{"mail"})))
		text := must.Get(whole.Narrow("mail"))
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				t, err := Parse(text)
				if err != nil || mail.Verify(t, "mail") != nil || t.Caveats.Check("POST /v1/mail/send") != nil {
					b.Fatal("the call was refused")
				}
			}
		})
	}
}
