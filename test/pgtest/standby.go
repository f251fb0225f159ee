package pgtest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/internal/dev/local"
)

// Standby starts a server with the same settings that streams from this one. The
// parameters, such as application_name and sslmode, are those of its connection here.
func (s *Server) Standby(ctx context.Context, parameters url.Values) (*Server, error) {
	address, err := url.Parse(s.URL)
	if err != nil {
		return nil, err
	}
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		return nil, err
	}
	port, upstream := strconv.Itoa(ports.First), *address
	address.Host, upstream.RawQuery = net.JoinHostPort(address.Hostname(), port), parameters.Encode()
	// Of two ports, the later counts.
	standby := &Server{
		URL:       address.String(),
		Bin:       s.Bin,
		owner:     s.owner,
		port:      claim,
		arguments: append(slices.Clip(s.arguments), "-p", port),
	}
	if err = standby.copyFrom(upstream.String()); err == nil {
		err = standby.start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, standby.Stop())
	}
	return standby, nil
}

func (s *Server) copyFrom(upstream string) (err error) {
	if s.dir, err = os.MkdirTemp("", "rootfence-postgres-"); err != nil {
		return err
	}
	if err := s.giveToServer(s.dir); err != nil {
		return err
	}
	backup := s.command(
		filepath.Join(s.Bin, "pg_basebackup"),
		"-D",
		"data",
		"-d",
		upstream,
		"--write-recovery-conf",
		"--checkpoint=fast",
		"--no-sync",
	)
	if output, err := backup.CombinedOutput(); err != nil {
		return fmt.Errorf("pg_basebackup: %w: %s", err, output)
	}
	return nil
}

// WriteFile puts a file that only the server can read in its data directory.
func (s *Server) WriteFile(name, text string) error {
	path := filepath.Join(s.dir, "data", name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return err
	}
	return s.giveToServer(path)
}

func (s *Server) giveToServer(path string) error {
	if s.owner == nil {
		return nil
	}
	return os.Chown(path, int(s.owner.Uid), int(s.owner.Gid))
}
