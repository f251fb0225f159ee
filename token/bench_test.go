package token

import (
	"fmt"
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

// BenchmarkSpawn is all that the authority does with tokens in one spawn for twelve services.
func BenchmarkSpawn(b *testing.B) {
	var services []string
	for i := range 12 {
		services = append(services, fmt.Sprint("service", 10+i))
	}
	authority, _ := keyrings()
	text := authority.Mint(someCarrier, services)
	b.ReportAllocs()
	for b.Loop() {
		parent := must.Get(Parse(text))
		if authority.VerifyParent(parent, services) != nil {
			b.Fatal("the parent was refused")
		}
		authority.Mint(someCarrier, services)
	}
}
