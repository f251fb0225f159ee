package config

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Step is one stage of a rotation. Every node restarts between one and the next, so
// no node ever meets a key that it does not know.
type Step string

// The steps, in order. Taking one again changes nothing.
const (
	// StepAdd makes a key that nodes honour, and do not use yet.
	StepAdd Step = "add"
	// StepUse makes that key the active one.
	StepUse Step = "use"
	// StepRetire forgets the keys from before the active one.
	StepRetire Step = "retire"
)

// RotateTokens takes a step for the token keys, and reports whether it changed anything.
func (p *Plan) RotateTokens(step Step) (changed bool, err error) {
	return p.Secrets.Tokens.take(step, newSecret)
}

// RotateSigning takes a step for the signing keys of the authority and of every service.
// Of a retired key it keeps the public half.
func (p *Plan) RotateSigning(step Step) (changed bool, err error) {
	before := p.Secrets.trust(p.Map.ClusterId).Keys
	p.signKeyChanges() // An earlier release may have taken the last step.
	defer p.signKeyChanges()
	for owner, list := range p.Secrets.Signing {
		stepped, err := list.take(step, newSecret)
		if err != nil {
			return false, err
		}
		p.Secrets.Signing[owner], changed = list, changed || stepped
	}
	kept := p.Secrets.trust(p.Map.ClusterId).Keys
	for _, key := range before {
		if !slices.ContainsFunc(kept, func(k certificate.TrustedKey) bool { return k.PublicKey.Equal(key.PublicKey) }) {
			p.Secrets.RetiredSigning = append(p.Secrets.RetiredSigning, key)
		}
	}
	return changed, nil
}

// signKeyChanges has each of the authority's keys vouch for the next, so that an old trust file serves a restore.
func (p *Plan) signKeyChanges() {
	seeds := p.Secrets.Signing[certificate.Authority].Keys
	ids := slices.Sorted(maps.Keys(seeds))
	for i := 1; i < len(ids); i++ {
		before := newSigner(certificate.Authority, ids[i-1], seeds[ids[i-1]])
		next := newSigner(certificate.Authority, ids[i], seeds[ids[i]]).Trusted(certificate.Authority)
		if !slices.ContainsFunc(p.Secrets.Changes, func(c *pb.KeyChange) bool { return c.KeyId == next.ID }) {
			p.Secrets.Changes = append(p.Secrets.Changes, archive.SignKeyChange(p.Map.ClusterId, before, next))
		}
	}
}

// ActiveAuthorityKey returns the id of the key that signs new certificates.
func (p *Plan) ActiveAuthorityKey() string {
	list := p.Secrets.Signing[certificate.Authority]
	return newSigner(certificate.Authority, list.Active, list.Keys[list.Active]).KeyID
}

// RotateTLS takes a step for the CA. Nodes get new certificates from the active one whenever their keys are written.
func (p *Plan) RotateTLS(step Step) (changed bool, err error) {
	return p.Secrets.Authorities.take(step, func() (KeyPair, error) { return newAuthority(p.Map.ClusterId) })
}

func newSecret() ([]byte, error) { return random(secretSize), nil }

func (l *KeyList[K]) take(step Step, newKey func() (K, error)) (changed bool, err error) {
	ids := slices.Sorted(maps.Keys(l.Keys))
	if !slices.Contains(ids, l.Active) {
		return false, fmt.Errorf("%s lacks an active key; restore it from a backup", secretsFile)
	}
	newest := ids[len(ids)-1]
	switch step {
	case StepAdd:
		if newest != l.Active {
			return false, nil
		}
		if newest == math.MaxUint16 {
			return false, fmt.Errorf("all %d key ids are used", math.MaxUint16)
		}
		l.Keys[newest+1], err = newKey()
		return true, err
	case StepUse:
		changed, l.Active = l.Active != newest, newest
		return changed, nil
	case StepRetire:
		if newest != l.Active && ids[0] == l.Active {
			return false, errors.New("the old key is still active, so nothing was retired; take the step use first")
		}
		maps.DeleteFunc(l.Keys, func(id uint16, _ K) bool { return id < l.Active })
		return len(l.Keys) < len(ids), nil
	}
	return false, fmt.Errorf("the step %q is unknown; use %s, %s or %s", step, StepAdd, StepUse, StepRetire)
}

// AuthorityDigests returns the names that the cluster map gives to the plan's CAs.
func (p *Plan) AuthorityDigests() (digests []string, err error) {
	for _, ca := range p.Secrets.Authorities.Keys {
		pair, err := ca.parse()
		if err != nil {
			return nil, fmt.Errorf("a CA in %s is unusable: %w", secretsFile, err)
		}
		digests = append(digests, peer.Digest(pair.Leaf))
	}
	return digests, nil
}

// Retired returns what nodes must refuse, given the plan's AuthorityDigests from before a step.
func (p *Plan) Retired(before []string) (*apiv1.RetiredSecrets, error) {
	kept, err := p.AuthorityDigests()
	return &apiv1.RetiredSecrets{
		Revision:       p.Secrets.Revision,
		OldestTokenKey: uint32(slices.Min(slices.Collect(maps.Keys(p.Secrets.Tokens.Keys)))),
		Authorities: slices.DeleteFunc(slices.Clone(before), func(ca string) bool {
			return slices.Contains(kept, ca)
		}),
	}, err
}

// SaveKeys writes the secrets, and then every node's share of them.
func (p *Plan) SaveKeys(dir string) error {
	if err := p.Save(dir); err != nil {
		return err
	}
	for _, node := range p.Nodes {
		if err := p.WriteKeys(dir, node); err != nil {
			return err
		}
	}
	for _, edge := range p.Edges {
		if err := p.writeEdgeKeys(dir, edge); err != nil {
			return err
		}
	}
	return p.removeFormerKeys(dir)
}

// removeFormerKeys deletes the keys of the nodes that were removed, which no rotation would rewrite.
func (p *Plan) removeFormerKeys(dir string) error {
	for _, node := range p.Map.Nodes {
		if !node.Removed {
			continue
		}
		err := os.Remove(filepath.Join(dir, nodesDir, node.Name, keysFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
