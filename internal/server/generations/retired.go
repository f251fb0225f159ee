package generations

import (
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
)

// A trust file may lack a key that has been retired. The newest point, which a key of the file has signed, still lists
// it. A check uses it only to find decay in what no restore has to verify, and counts that apart: the older points,
// the batches before a group's last whole sweep, and the certificates, whose digests are in later batches.

// checkRetiredBatch believes nothing that the batch says, since its key may have leaked.
func (c *checker) checkRetiredBatch(past *archive.Past, number uint64, listed *certificate.Trust) error {
	batch, err := past.OpenSigned(number, listed, past.Signer)
	if err != nil {
		return err
	}
	return c.count(&c.report.Retired, batch.CheckContent())
}

// withListed adds to each generation's keys those that its point lists.
func (c *checker) withListed(trust *certificate.Trust) *certificate.Trust {
	if trust == nil {
		return nil
	}
	more := archive.WithKeys(trust, c.listed[trust.Cluster]...)
	more.Earlier = c.withListed(trust.Earlier)
	return more
}
