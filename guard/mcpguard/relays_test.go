package mcpguard_test

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// relayArgument makes the test binary a client that joins its input and output to a daemon.
const relayArgument = "relay-to"

func relayTo(daemon string) {
	conn := must.Get(net.Dial("tcp", daemon))
	go func() {
		_, _ = io.Copy(conn, os.Stdin)
		conn.Close()
	}()
	_, _ = io.Copy(os.Stdout, conn)
}

// startDaemon runs the command for each connection, outside the gateway's reach.
func startDaemon(t *testing.T, command []string) (address string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				server := exec.Command(command[0], command[1:]...)
				server.Stdin, server.Stdout = conn, conn
				_ = server.Run()
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAServerBehindDockerIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, startCluster(t), stdioStateless)
	r.stopGateway()
	docker := filepath.Join(t.TempDir(), "docker")
	must.Do(t, os.Symlink(must.Get(os.Executable()), docker))
	direct := []string{docker, relayArgument, startDaemon(t, r.config.Command)}
	for _, command := range [][]string{append([]string{"sh", "-c", `cat | "$@" | cat`, "sh"}, direct...), direct} {
		r.config.Command = command
		gateway, err := mcpguard.New(t.Context(), localtest.Connect(t, r.cluster.File).Guard(service), r.config)
		if err == nil {
			gateway.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "behind docker") {
			t.Errorf("%q got %v", command, err)
		}
	}

	r.config.NoHelpers = true
	r.startGateway(t)
	r.agent(t, stateless).warm().expectOutcomes("committed")

	// To kill the client would not end this task.
	a := r.agent(t, stateless)
	r.setTask(t, `"status":"input_required","inputRequests":{"q":{"method":"sampling/createMessage"}}`)
	a.startTask("")
	a.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	a.RevokeAndBeHeldUp()
}

// handOverArgument makes the test binary a client that gives a daemon its input and output, and then waits.
const handOverArgument = "hand-over-to"

func handOverTo(daemon string) {
	conn := must.Get(net.DialUnix("unix", nil, &net.UnixAddr{Name: daemon}))
	_, _, _ = conn.WriteMsgUnix([]byte{0}, syscall.UnixRights(0, 1), nil)
	_, _ = io.Copy(io.Discard, conn)
}

// serveHandedOver runs the command on the two files that a client sends.
func serveHandedOver(conn *net.UnixConn, command []string) {
	defer conn.Close()
	control := make([]byte, syscall.CmsgSpace(8))
	_, n, _, _, _ := conn.ReadMsgUnix(make([]byte, 1), control)
	for _, message := range must.Get(syscall.ParseSocketControlMessage(control[:n])) {
		ends := must.Get(syscall.ParseUnixRights(&message))
		input, output := os.NewFile(uintptr(ends[0]), "input"), os.NewFile(uintptr(ends[1]), "output")
		server := exec.Command(command[0], command[1:]...)
		server.Stdin, server.Stdout = input, output
		_ = server.Run()
		input.Close()
		output.Close()
	}
}

func TestAServerThatAnswersFromElsewhereIsRefused(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says who has written to a socket")
	}
	r := newRig(t, startCluster(t), stdioStateless)
	r.stopGateway()
	daemon, command := "@"+rand.Text(), r.config.Command
	listener := must.Get(net.ListenUnix("unix", &net.UnixAddr{Name: daemon}))
	defer listener.Close()
	go func() {
		for conn, err := listener.AcceptUnix(); err == nil; conn, err = listener.AcceptUnix() {
			go serveHandedOver(conn, command)
		}
	}()
	r.config.Command = []string{must.Get(os.Executable()), handOverArgument, daemon}
	gateway, err := mcpguard.New(t.Context(), localtest.Connect(t, r.cluster.File).Guard(service), r.config)
	if err == nil {
		gateway.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "that the command has not started") {
		t.Errorf("got %v", err)
	}
	r.config.NoHelpers = true
	r.startGateway(t)
	r.agent(t, stateless).warm()
}

// Nothing tells such a relay from a server that calls an API. See journal/mcp-unknown-relay.md.
func TestAnUnknownRelayIsFencedAsARemoteServer(t *testing.T) {
	t.Parallel()
	r := newRig(t, startCluster(t), stdioStateless)
	r.config.Command = []string{must.Get(os.Executable()), relayArgument, startDaemon(t, r.config.Command)}
	r.restart(t)
	a := r.agent(t, stateless)
	server := int(a.call("", `{"pid":true}`, "").result().Int("pid"))
	finish := a.callSlowly(`{"result":{}}`)
	a.RevokeAndBeHeldUp()
	a.call("", "{}", reason.Revoked)
	finish()
	a.expectOutcomes("committed", "committed")
	r.expectCalls(t, 2)
	localtest.Eventually(t, func() error {
		if syscall.Kill(server, 0) == nil {
			return errors.New("the server's input has not been closed")
		}
		return nil
	})
}
