package temporalguard

import "testing"

func TestAWaitGoesOnWhileItsCallWouldBeRefused(t *testing.T) {
	mail, both := []string{"mail"}, []string{"mail", "pay"}
	for name, c := range map[string]struct {
		wait serviceWait
		want bool
	}{
		"none is suspended":       {serviceWait{2, nil, mail, 0, 2}, false},
		"all are, for long":       {serviceWait{2, both, both, 0, 1_000_000}, true},
		"some are":                {serviceWait{2, mail, mail, 0, 4}, true},
		"some are, for long":      {serviceWait{2, mail, mail, 0, 5}, false},
		"it was refused again":    {serviceWait{2, mail, mail, 1, 32}, true},
		"it was refused often":    {serviceWait{2, mail, mail, 99, 1_000_000}, true},
		"one of two has resumed":  {serviceWait{3, mail, both, 2, 2}, false},
		"a second is now stopped": {serviceWait{3, both, mail, 2, 2}, true},
	} {
		if got := c.wait.goesOn(); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

func TestAWaitGoesOnFromTheLastWaitsNote(t *testing.T) {
	mail, both := []string{"mail"}, []string{"mail", "pay"}
	for name, c := range map[string]struct {
		last      serviceWait
		suspended []string
		attempt   int
		want      bool
	}{
		"a resume came between them": {serviceWait{3, both, both, 2, 257}, mail, 1, false},
		"a guess has failed":         {serviceWait{3, both, both, 0, 5}, both, 32, true},
		"a resume was not enough":    {serviceWait{3, mail, both, 2, 9}, mail, 5, false},
	} {
		next := serviceWait{services: 3, suspended: c.suspended, attempt: c.attempt}
		if next.readNote(c.last.note()); next.goesOn() != c.want {
			t.Errorf("%s: got %t", name, !c.want)
		}
	}
}
