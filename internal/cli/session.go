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
	"sync"
	"syscall"
	"time"

	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/filelock"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/identity"
	"github.com/rootfence/rootfence/internal/server/relay"
)

// A running command looks at its token every renewalTick, and renews one that has less than renewalMargin left.
const renewalTick, renewalMargin = 5 * time.Second, time.Minute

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
	// A renewal that has begun holds up the exit, so a short command with a good token begins none.
	// A token that stays expired is sent all the same. The node's refusal says what to do, and an agent needs no key.
	if dir.timeLeft() <= 0 {
		dir.renew(ctx)
	}
	go func() {
		for pause.For(ctx, renewalTick) {
			dir.renew(ctx)
		}
	}()
	return dir.tokenFile(), nil
}

func (d sessionDir) exists() bool {
	_, err := os.Stat(d.tokenFile())
	return err == nil
}

func (d sessionDir) timeLeft() time.Duration {
	token, _ := os.ReadFile(d.tokenFile())
	return time.Until(identity.Expiry(string(token)))
}

// change waits for the session's lock. An issuer may end a session whose refresh token is used twice,
// and a renewal must not undo a login or a logout.
func (d sessionDir) change(ctx context.Context, write func() error) error {
	for {
		file, err := os.OpenFile(filepath.Join(string(d), "lock"), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		switch lock, err := filelock.Take(file); {
		case err == nil:
			return errors.Join(write(), lock.Close())
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return err
		case !pause.For(ctx, 50*time.Millisecond):
			return ctx.Err()
		}
	}
}

// replace is change for a login or a logout. It goes ahead without the lock if that is held for longer than
// a renewal takes, as by a command that is suspended.
func (d sessionDir) replace(ctx context.Context, write func() error) error {
	ctx, cancel := context.WithTimeout(ctx, identity.FetchTimeout+time.Second)
	defer cancel()
	write = sync.OnceValue(write)
	_ = d.change(ctx, write)
	return write()
}

// renew leaves the token as it is if it fails.
func (d sessionDir) renew(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, identity.FetchTimeout)
	defer cancel()
	_ = d.change(ctx, func() (err error) {
		if d.timeLeft() < renewalMargin {
			// Once the issuer has the request, its answer may have the only refresh token that still works.
			finishBeforeExit(ctx, func(ctx context.Context) { err = d.refresh(ctx) })
		}
		return err
	})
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

// save keeps the refresh token even if no ID token came with it, since the last one may no longer work.
func (d sessionDir) save(config *oauth2.Config, grant *oauth2.Token) error {
	const private fs.FileMode = 0o600
	text, _ := json.Marshal(renewal{config.Endpoint.TokenURL, config.ClientID, grant.RefreshToken}) // It is all text.
	if err := atomicfile.Write(d.renewalFile(), text, private); err != nil {
		return err
	}
	token, err := idTokenOf(grant)
	if err != nil {
		return err
	}
	return atomicfile.Write(d.tokenFile(), []byte(token), private)
}
