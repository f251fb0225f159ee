package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// caller is a request that an issuer's key makes.
type caller interface {
	GetActor() string
	GetRights() *pb.Rights
}

// mayUse checks that the caller may get an epoch's token, start the next epoch, or rebind to or from it.
// The key that created the root keeps that right when an operator has reauthorized it. No answer ever changes.
func (m *machine) mayUse(c caller, root ident.Root, record *pb.RootRecord) error {
	if err := m.mover.CheckHere(root, record); err != nil {
		return err
	}
	actsFor := func(issuer string) bool {
		return c.GetActor() == issuer || slices.Contains(c.GetRights().GetIssuers(), issuer)
	}
	if m.version == topology.FirstVersion || c.GetRights().GetOperator() || actsFor(record.Issuer) {
		return nil
	}
	if creator, err := m.creatorOf(root); err != nil || actsFor(creator) {
		return err
	}
	return reason.Forbidden.Errorf(
		"root %q belongs to the key %q; use another root, or a key with the role %s or %s",
		root.Name(), record.Issuer, access.IssuerFor(record.Issuer), access.Operator)
}

// creatorOf returns the key that created the first epoch. Its tombstone has that too, if it was made when the root
// had later epochs, so that their renewals never wait for the archive.
func (m *machine) creatorOf(root ident.Root) (string, error) {
	first := ident.NewRoot(root.Name(), 1)
	record := m.root(first)
	if record.Issuer != "" {
		return record.Issuer, nil
	}
	return "", m.mover.CheckHere(first, record)
}

// issuedBy reports that the key created the epoch, got its token, or rebound a carrier to it.
func issuedBy(record *pb.RootRecord, key string) bool {
	return record.Issuer == key || slices.Contains(record.OtherIssuers, key)
}

// isNewIssuer reports that the epoch must remember the caller, or a revoke by that issuer would miss it.
func (m *machine) isNewIssuer(c caller, record *pb.RootRecord) bool {
	return m.version > topology.FirstVersion && record.Cut == nil && !issuedBy(record, c.GetActor())
}

func (m *machine) addIssuer(c caller, root ident.Root, record *pb.RootRecord, timeMs int64, how string) {
	record.OtherIssuers = append(record.OtherIssuers, c.GetActor())
	m.save(root, record)
	m.unacknowledged.file(root, record)
	if m.version >= topology.FifthVersion {
		m.mover.NoteRecord(root, record)
	}
	m.note(timeMs, c.GetActor(), "use-root", root.String(), how+"; issued by "+record.Issuer)
}
