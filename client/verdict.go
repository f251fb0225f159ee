package client

import (
	"errors"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// unanswered returns what may be concluded when the attempt is given up.
func (c *call) unanswered(why string) error {
	switch {
	case c.sentAt != 0 && reason.Of(c.last) == reason.Unavailable:
		return reason.OutcomeUnknown.Errorf(
			"%s before %s answered; try again with the same key (an earlier attempt: %s)",
			why, c.port.url, messageOf(c.last))
	case c.sentAt != 0:
		return reason.OutcomeUnknown.Errorf("%s before %s answered; try again with the same key", why, c.port.url)
	case c.last != nil:
		return c.last
	}
	return reason.Unavailable.Errorf("%s before the request was sent; try again", why)
}

// note remembers what a failed attempt has done, or may have.
func (c *call) note(err error) {
	c.uncertain = c.uncertain || reason.Of(err).Uncertain()
	if e, ok := errors.AsType[*reason.Error](err); ok {
		for _, carrier := range e.Rebound {
			if !slices.Contains(c.rebound, carrier) {
				c.rebound = append(c.rebound, carrier)
			}
		}
	}
}

// verdict returns the last attempt's error in a form that is true of every attempt.
func (c *call) verdict(err error) error {
	e, ok := errors.AsType[*reason.Error](err)
	if !ok {
		return reason.OutcomeUnknown.Errorf("%v", err)
	}
	if len(c.rebound) > 0 {
		partial := *e
		if partial.Rebound = c.rebound; e.Reason.Temporary() { // That would say that nothing happened.
			partial.Reason, partial.Message = reason.OutcomeUnknown, "only some carriers are rebound: "+e.Error()
		}
		e = &partial
	}
	if c.unary != nil && c.unary.reads {
		if e.Reason == reason.OutcomeUnknown {
			return reason.Unavailable.Errorf("%s", e.Message)
		}
		return e
	}
	switch e.Reason {
	case reason.Revoked, reason.Pending, reason.Forced, reason.Overruled, reason.OutcomeUnknown, reason.InProgress:
		return e
	case reason.KeyReused:
		// An earlier attempt at these two has stopped exact epochs if it could not check its request id.
		if c.method != apiv1.Authority_Revoke_FullMethodName && c.method != apiv1.Authority_Suspend_FullMethodName {
			return e
		}
	}
	if !c.uncertain {
		return e
	}
	unknown := *e
	unknown.Reason, unknown.Message = reason.OutcomeUnknown,
		"an earlier attempt may have taken effect, and the last one got "+e.Error()
	return &unknown
}
