package revocation

import "testing"

func TestOnlyAWebTokensPrefixIsStored(t *testing.T) {
	const token = "eyJhbGciOiJFZERTQSJ9.eyJzdWIiOiJhZGEifQ.c2lnbmF0dXJl"
	for given, want := range map[string]string{
		"leaked: " + token + ".":        "leaked: eyJ….",
		"see.this." + token:             "see.this.eyJ…",
		`a\n` + token + " and " + token: `a\ney… and eyJ…`,
		"eu.example.com, v1.2.3":        "eu.example.com, v1.2.3",
	} {
		if got := Reason(given); got != want || Reason(got) != got {
			t.Errorf("%q is stored as %q", given, got)
		}
	}
}
