package control

import (
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// Verifier checks the tokens of identities. It is safe for concurrent use.
type Verifier interface {
	// Verify checks all of a token but its times, by the state's trusts. It never waits for the network.
	Verify(state *pb.ControlState, token string) (*access.Identity, error)
}

func (c *Cache) isToken(credential string) bool {
	return access.IsToken(credential) && c.Verifier != nil
}

func (c *Cache) identify(token string) (*access.Identity, error) {
	who, err := c.Verifier.Verify(c.State(), token)
	if err != nil {
		return nil, err
	}
	return who, who.CheckTime(time.Now())
}

// accepted returns the identity of a call that is under way, whose token may have expired since it began.
func (c *Cache) accepted(token string) *access.Identity {
	if who, err := c.Verifier.Verify(c.State(), token); err == nil {
		return who
	}
	return &access.Identity{}
}

// Caller describes the holder of a valid key or token, whatever its roles. Do not change the result.
func (c *Cache) Caller(credential string) (*apiv1.Caller, error) {
	if err := c.awaitKeys(); err != nil {
		return nil, err
	}
	return c.lastKnownCaller(credential)
}

func (c *Cache) lastKnownCaller(credential string) (*apiv1.Caller, error) {
	if c.isToken(credential) {
		who, err := c.identify(credential)
		if err != nil {
			return nil, err
		}
		return &apiv1.Caller{Name: who.Name, Roles: who.Roles, Labels: who.Labels}, nil
	}
	keys := c.snapshot.Load().keys
	if _, err := keys.Authorize(credential); reason.Of(err) == reason.Unauthenticated {
		return nil, err
	}
	key := keys[access.Hash(credential)].Key
	return &apiv1.Caller{Name: key.Name, Roles: key.Roles}, nil
}

// Labels implements access.Authorizer.
func (c *Cache) Labels(credential string) (map[string]string, error) {
	if !c.isToken(credential) {
		return nil, nil
	}
	caller, err := c.lastKnownCaller(credential)
	return caller.GetLabels(), err
}

// Sign says in a change who asks for it: a key's secret, or the operator whose token this node has verified.
func (c *Cache) Sign(change *pb.ChangeControl, credential string) {
	change.Secret, change.Operator = credential, nil
	if !c.isToken(credential) {
		return
	}
	if who, err := c.identify(credential); err == nil && who.OperatorBy != nil {
		change.Secret, change.Operator = "", &pb.VerifiedOperator{Name: who.Name, Trust: who.OperatorBy}
	}
}
