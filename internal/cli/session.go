package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/filelock"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/identity"
	"github.com/rootfence/rootfence/internal/server/relay"
)

// A running command looks at its token every renewalTick, and renews one that has less than renewalMargin left.
const renewalTick, renewalMargin = 15 * time.Second, time.Minute

// sessionDir keeps one person's sign-in to one cluster: the ID token, and what renews it.
type sessionDir string

func (d sessionDir) tokenFile() string   { return filepath.Join(string(d), "token") }
func (d sessionDir) renewalFile() string { return filepath.Join(string(d), "renewal.json") }

type renewal struct {
	TokenURL     string `json:"tokenUrl"`
	ClientID     string `json:"clientId"`
	RefreshToken string `json:"refreshToken"`
}

// sessionDir goes by the URLs that the user gave. A cluster's id would not do, since any server can claim it.
func (f *clusterFlags) sessionDir() (sessionDir, error) {
	settings, err := f.config()
	if err != nil {
		return "", err
	}
	home, err := os.UserConfigDir()
	digest := sha256.Sum256([]byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(settings.URLs))), " ")))
	return sessionDir(filepath.Join(home, "rootfence", "logins", fmt.Sprintf("%x", digest[:16]))), err
}

// resumeSession returns the file with the user's token, which it renews until ctx ends. It may return "".
func (f *clusterFlags) resumeSession(ctx context.Context) (string, error) {
	dir, err := f.sessionDir()
	if err != nil || !dir.exists() {
		return "", nil //nolint:nilerr // a user with no home has not signed in
	}
	// An expired token is sent all the same. The node's refusal says what to do, and an agent's calls need no key.
	_ = dir.renew(ctx)
	go func() {
		for pause.For(ctx, renewalTick) {
			_ = dir.renew(ctx)
		}
	}()
	return dir.tokenFile(), nil
}

func (d sessionDir) exists() bool {
	_, err := os.Stat(d.tokenFile())
	return err == nil
}

func (d sessionDir) isFresh() bool {
	token, _ := os.ReadFile(d.tokenFile())
	return time.Until(identity.Expiry(string(token))) > renewalMargin
}

// renew holds a lock, since an issuer may end a session whose refresh token is used twice.
func (d sessionDir) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, identity.FetchTimeout)
	defer cancel()
	for !d.isFresh() {
		file, err := os.OpenFile(filepath.Join(string(d), "lock"), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if lock, err := filelock.Take(file); err == nil {
			return errors.Join(d.refresh(ctx), lock.Close())
		}
		file.Close()
		if !pause.For(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (d sessionDir) refresh(ctx context.Context) error {
	var r renewal
	text, err := os.ReadFile(d.renewalFile())
	if err := errors.Join(err, json.Unmarshal(text, &r)); err != nil || r.RefreshToken == "" {
		return err
	}
	web := relay.NewOutside(identity.FetchTimeout)
	defer web.Close()
	config := publicClient(r.ClientID, r.TokenURL)
	grant, err := config.TokenSource(web.ForOAuth(ctx), &oauth2.Token{RefreshToken: r.RefreshToken}).Token()
	if err != nil {
		return err
	}
	return d.save(config, grant)
}

func publicClient(id, tokenURL string) *oauth2.Config {
	endpoint := oauth2.Endpoint{TokenURL: tokenURL, AuthStyle: oauth2.AuthStyleInParams}
	return &oauth2.Config{ClientID: id, Endpoint: endpoint}
}

func idTokenOf(grant *oauth2.Token) (string, error) {
	token, _ := grant.Extra("id_token").(string)
	if token == "" {
		return "", errors.New("the issuer gave no ID token; allow the scope openid for its client")
	}
	return token, nil
}

func (d sessionDir) save(config *oauth2.Config, grant *oauth2.Token) error {
	const private fs.FileMode = 0o600
	token, missing := idTokenOf(grant)
	text, err := json.Marshal(renewal{config.Endpoint.TokenURL, config.ClientID, grant.RefreshToken})
	if err := errors.Join(missing, err); err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(d.renewalFile(), text, private),
		atomicfile.Write(d.tokenFile(), []byte(token), private))
}
