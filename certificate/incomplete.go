package certificate

import (
	"errors"
	"time"
)

// WhyIncomplete explains each carrier of an incomplete certificate. Its wording is part of the format.
const WhyIncomplete = "its cluster was lost before the epoch was certified"

// Incomplete marks the certificate of an epoch that a restore ended. No sink has signed for it, so it settles
// no carrier, and its manifest may lack the carriers that were spawned last.
type Incomplete struct {
	// Cluster is the one that was lost. The certificate is from its successor.
	Cluster string `json:"cluster"`
	// KnownUntil is RFC 3339, by that cluster's clocks. The archive may lack what happened later.
	KnownUntil string `json:"knownUntil"`
}

// judgeIncomplete is judge for such a certificate.
func (c *Certificate) judgeIncomplete(ev *evidence) error {
	if _, err := time.Parse(timeLayout, c.Incomplete.KnownUntil); err != nil || c.Incomplete.Cluster == "" {
		return errors.New("it is called incomplete, and does not name the lost cluster and a time")
	}
	if !c.Final || len(c.Leaves)+len(c.Releases)+len(c.SignedAmendments) > 0 {
		return errors.New("it is called incomplete, and is provisional or has evidence")
	}
	for i := range c.Carriers {
		ev.place(&c.Carriers[i], &ev.carriers[i], nil)
		c.Carriers[i].Bucket, c.Carriers[i].Why = Indeterminate, WhyIncomplete
	}
	c.Counts.Indeterminate, c.WaitingOn = len(ev.carriers), []Wait{}
	c.Counts.Sealed = c.Seals.set().Len()
	c.Forced, c.Verdict, ev.incomplete = true, VerdictIndeterminate, true
	return nil
}

// Of returns the keys of this cluster, or of one that it was restored from. It is nil for any other.
func (t *Trust) Of(cluster string) *Trust {
	for t != nil && t.Cluster != cluster {
		t = t.Earlier
	}
	return t
}

// open is openEnvelope for any generation. It returns the one whose key has signed.
func (t *Trust) open(data []byte, payloadType string, content any, limit int) (*Trust, error) {
	err := t.openEnvelope(data, payloadType, content, limit)
	if err != nil && t != nil && t.Earlier != nil {
		if earlier, earlierErr := t.Earlier.open(data, payloadType, content, limit); earlierErr == nil {
			return earlier, nil
		}
	}
	return t, err
}
