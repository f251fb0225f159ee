package temporalguard

import "testing"

func TestAWaitGoesOnWhileItsCallWouldBeRefused(t *testing.T) {
	mail, both := []string{"mail"}, []string{"mail", "pay"}
	for name, c := range map[string]struct {
		wait serviceWait
		want bool
	}{
		"none is suspended":       {serviceWait{2, nil, mail, 1, 2}, false},
		"all are, for long":       {serviceWait{2, both, both, 1, 1_000_000}, true},
		"some are":                {serviceWait{2, mail, mail, 1, 4}, true},
		"some are, for long":      {serviceWait{2, mail, mail, 1, 5}, false},
		"it was refused again":    {serviceWait{2, mail, mail, 2, 32}, true},
		"it was refused often":    {serviceWait{2, mail, mail, 100, 1_000_000}, true},
		"one of two has resumed":  {serviceWait{3, mail, both, 3, 2}, false},
		"a second is now stopped": {serviceWait{3, both, mail, 3, 2}, true},
	} {
		if got := c.wait.goesOn(); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
