package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/certificate"
)

// An operator distrusts a key that has leaked by removing it from trust.json. Only that file says so, and it is
// therefore never written anew unasked.

// CheckTrustFile refuses a directory whose trust file cannot say which keys were removed from it.
func (p *Plan) CheckTrustFile(dir string) error {
	_, err := p.savedTrust(dir)
	return err
}

func (p *Plan) savedTrust(dir string) (*certificate.Trust, error) {
	path := filepath.Join(dir, trustFile)
	saved, err := certificate.ReadTrust(path)
	if err == nil && saved.Cluster != p.Map.ClusterId {
		err = fmt.Errorf("it is for the cluster %s", saved.Cluster)
	}
	if err != nil {
		// The cause is not wrapped, since a missing trust file must not pass for a missing plan.
		return nil, fmt.Errorf("%s is unusable (%s), and a new one would trust again any key that was removed from "+
			"it; mend it, put its newest copy back, or run `rootfence rotate rewrite-trust`", path, err.Error())
	}
	return saved, nil
}

// trustToSave leaves out the keys that the operator has removed from dir's trust file. Those are the keys that the
// file lacks and the saved secrets have, since a new key enters the trust file first.
func (p *Plan) trustToSave(dir string) (*certificate.Trust, error) {
	saved, err := p.savedTrust(dir)
	if err != nil {
		return nil, err
	}
	before := new(Secrets)
	if err := readSecretJSON(filepath.Join(dir, secretsFile), before); err != nil {
		return nil, err
	}
	trust, known := p.Trust(), before.trust(p.Map.ClusterId).Keys
	trust.Earlier = saved.Earlier // No command changes it after a restore.
	trust.Keys = slices.DeleteFunc(trust.Keys, func(key certificate.TrustedKey) bool {
		same := func(other certificate.TrustedKey) bool { return other.PublicKey.Equal(key.PublicKey) }
		return slices.ContainsFunc(known, same) && !slices.ContainsFunc(saved.Keys, same)
	})
	return trust, nil
}

// CheckSignersAreTrusted refuses a trust file that lacks a key which signs now, or is about to.
func (p *Plan) CheckSignersAreTrusted(dir string) error {
	saved, err := p.savedTrust(dir)
	if err != nil {
		return err
	}
	settled := slices.Concat(saved.Keys, p.Secrets.formerSigningKeys())
	for _, key := range p.Trust().Keys {
		same := func(other certificate.TrustedKey) bool { return other.PublicKey.Equal(key.PublicKey) }
		if !slices.ContainsFunc(settled, same) {
			return fmt.Errorf("%s lacks the key %s, which is in use, so nothing was changed. If that key has leaked, "+
				"run `rootfence rotate signing` first. Otherwise put the file's newest copy back, or delete it and "+
				"run `rootfence rotate rewrite-trust`", filepath.Join(dir, trustFile), key.ID)
		}
	}
	return nil
}

// RewriteTrust replaces an unusable trust file with one that has every key. It returns the ids of the former keys,
// any of which the operator may have removed before.
func RewriteTrust(dir string) (former []string, err error) {
	p, err := ReadPlan(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, trustFile)
	if p.CheckTrustFile(dir) == nil {
		return nil, fmt.Errorf("%s is usable, so it stays as it is", path)
	}
	for _, key := range p.Secrets.formerSigningKeys() {
		former = append(former, key.ID)
	}
	for earlier := p.Secrets.Earlier; earlier != nil; earlier = earlier.Earlier {
		for _, key := range earlier.Keys {
			former = append(former, key.ID+" of the cluster "+earlier.Cluster)
		}
	}
	slices.Sort(former)
	return former, WriteJSON(path, p.Trust())
}

// formerSigningKeys returns the keys that a newer one has replaced, retired or not.
func (s *Secrets) formerSigningKeys() []certificate.TrustedKey {
	former := slices.Clone(s.RetiredSigning)
	for owner, list := range s.Signing {
		for id, seed := range list.Keys {
			if id < list.Active {
				former = append(former, newSigner(owner, id, seed).Trusted(owner))
			}
		}
	}
	return former
}
