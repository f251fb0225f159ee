// Package pgtest runs a throw-away PostgreSQL server, and the programs that are tested against it.
//
// A server has a temporary directory of its own, listens on one loopback port,
// wants a random password, and does not outlive the process that started it.
package pgtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/internal/dev/local"
)

const startTimeout = 2 * time.Minute

// supervise runs its arguments until its input ends, which it also does when this process dies.
// SIGQUIT is PostgreSQL's immediate shutdown, which flushes nothing.
const supervise = `exec 3<&0; "$@" & server=$!; { read -r _ <&3; kill -QUIT $server; } & wait $server`

// Server is a running PostgreSQL server.
type Server struct {
	// URL connects as the superuser.
	URL string
	// Bin is the directory of the server's programs, such as psql and pgbench.
	Bin string
	// PID is a process whose descendants are the server's.
	PID int

	dir       string
	arguments []string
	owner     *syscall.Credential
	port      io.Closer
	lifeline  io.Closer
	exited    chan struct{}
}

// Launch creates a database and starts its server, with settings such as "shared_buffers=1GB".
// The context bounds only the start.
func Launch(ctx context.Context, settings ...string) (_ *Server, err error) {
	s := &Server{}
	if s.Bin, err = findPrograms(); err != nil {
		return nil, err
	}
	if s.owner, err = unprivileged(); err != nil {
		return nil, err
	}
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		return nil, err
	}
	s.port = claim
	password := rand.Text()
	s.URL = fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/postgres?sslmode=disable", password, ports.First)
	s.arguments = []string{"-D", "data", "-h", "127.0.0.1", "-p", strconv.Itoa(ports.First), "-k", ""}
	for _, setting := range settings {
		s.arguments = append(s.arguments, "-c", setting)
	}
	if err = s.create(password); err == nil {
		err = s.start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	return s, nil
}

// Crash ends the server without a flush of its buffers, and starts it again on the same port.
// It has the further arguments from then on.
func (s *Server) Crash(ctx context.Context, arguments ...string) error {
	s.halt()
	s.arguments = append(s.arguments, arguments...)
	return s.start(ctx)
}

// Detach starts a standby's files as a primary with no promotion, as if they were a snapshot of its source's disk.
func (s *Server) Detach(ctx context.Context) error {
	s.halt()
	if err := os.Remove(filepath.Join(s.dir, "data", "standby.signal")); err != nil {
		return err
	}
	return s.start(ctx)
}

// Stop ends the server and deletes its data.
func (s *Server) Stop() error {
	s.halt()
	return errors.Join(os.RemoveAll(s.dir), s.port.Close())
}

// Dir returns a directory that the server can write to, such as for a Unix socket.
func (s *Server) Dir() string { return s.dir }

// ListenOnlyOnSocket restarts the server with no TCP port, and with a Unix socket of the default port in Dir.
func (s *Server) ListenOnlyOnSocket(ctx context.Context) error {
	address, err := url.Parse(s.URL)
	if err != nil {
		return err
	}
	address.Host, address.RawQuery = "", address.RawQuery+"&port=5432&host="+s.dir
	s.URL = address.String()
	return s.Crash(ctx, "-h", "", "-p", "5432", "-k", s.dir)
}

// Log returns the end of the server's log.
func (s *Server) Log() string { return local.Tail(filepath.Join(s.dir, "log")) }

func findPrograms() (string, error) {
	if initdb, err := exec.LookPath("initdb"); err == nil {
		initdb, err = filepath.EvalSymlinks(initdb)
		return filepath.Dir(initdb), err
	}
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // The pattern is well-formed.
	if len(found) == 0 {
		return "", errors.New(
			"initdb is neither on PATH nor under /usr/lib/postgresql; " +
				"install the PostgreSQL server, as test/integration/postgres/setup.sh does",
		)
	}
	return filepath.Dir(found[len(found)-1]), nil
}

// unprivileged returns the account for the server, which refuses to run as root. Nil means this process's.
func unprivileged() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("nobody")
	if err != nil {
		return nil, fmt.Errorf("PostgreSQL does not run as root; run as another user: %w", err)
	}
	uid, uidErr := strconv.Atoi(account.Uid)
	gid, gidErr := strconv.Atoi(account.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
}

func (s *Server) create(password string) (err error) {
	if s.dir, err = os.MkdirTemp("", "rootfence-postgres-"); err != nil {
		return err
	}
	if s.owner != nil {
		if err := os.Chown(s.dir, int(s.owner.Uid), int(s.owner.Gid)); err != nil {
			return err
		}
	}
	// The directory keeps others out.
	if err := os.WriteFile(filepath.Join(s.dir, "password"), []byte(password), 0o644); err != nil {
		return err
	}
	initdb := s.command(
		filepath.Join(s.Bin, "initdb"),
		"-D",
		"data",
		"-U",
		"postgres",
		"--auth=scram-sha-256",
		"--pwfile=password",
		"--encoding=UTF8",
		"--locale=C",
		"--no-sync",
	)
	if output, err := initdb.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w: %s", err, output)
	}
	return nil
}

func (s *Server) command(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir, command.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner, Setpgid: true}
	return command
}

func (s *Server) start(ctx context.Context) error {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	shell := s.command(
		"/bin/sh",
		append([]string{"-c", supervise, "sh", filepath.Join(s.Bin, "postgres")}, s.arguments...)...)
	shell.Stdout, shell.Stderr = log, log
	lifeline, err := shell.StdinPipe()
	if err != nil {
		return err
	}
	if err := shell.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.PID, s.lifeline, s.exited = shell.Process.Pid, lifeline, exited
	go func() {
		_ = shell.Wait() // The log says why.
		close(exited)
	}()
	return s.waitReady(ctx)
}

func (s *Server) waitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		conn, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			return conn.Close(ctx)
		}
		select {
		case <-time.After(20 * time.Millisecond):
			continue
		case <-ctx.Done():
		case <-s.exited:
		}
		return fmt.Errorf("PostgreSQL did not start: %w\n%s", err, s.Log())
	}
}

func (s *Server) halt() {
	if s.lifeline != nil {
		s.lifeline.Close()
		<-s.exited
	}
}
