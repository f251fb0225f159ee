package certificate

import "testing"

func TestAnAttestersWordIsNotCalledTheOwners(t *testing.T) {
	const word = ", on the word of kubernetes that the holder had exited"
	for declaration, want := range map[string]string{
		"exit-attested-by=kubernetes":                    word,
		"finished-within=1s exit-attested-by=kubernetes": ", on its owner's declaration: finished-within=1s" + word,
	} {
		g := Ground{Service: "mail", Outcome: "unknown", Count: 1, Declaration: declaration}
		if got := g.String(); got != "1 unknown at mail"+want {
			t.Errorf("it says %q", got)
		}
	}
}
