//go:build integration

// Package sdksuite tests a client in another language against a running cluster.
//
// A driver is a small program on the installed client. Its arguments are the URL of a node or an edge,
// an upstream's URL, a CA file, which may be empty, and perhaps a lock file; its key is in ROOTFENCE_KEY.
// It reads a request from each line of its input, runs them all at once, and prints a reply to each.
package sdksuite

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

// timeout bounds every wait. It is generous, since the machine may be busy.
const timeout = 2 * time.Minute

// Driver is the command line of a driver.
type Driver []string

type request struct {
	ID int `json:"id"`
	// Op is "spawn", "commit", "guard", "headers" or "resolve", which starts the resolver.
	// "answer" guards an act that only returns Status, or fails if that is 0.
	// "foreign" guards an act that returns the kind of value that Key names.
	// "post" sends to the URL in Key, with the client for a protected API whose proxy is Proxy.
	// "create", "reauthorize", "rebind", "revoke" and "certificate" are for the root named Key, and Epoch.
	// "activity" is for that root too. "incident" fetches the one whose reason has Key, and its bundle.
	// "mortal", "renew", "suspend" and "resume" are for it as well, and "finish" takes Token.
	// "stop" is for the carrier whose id is Key, and "finishCarrier" takes Token.
	// "block", "blocks" and "unblock" are about the label user=Key.
	Op      string `json:"op"`
	Token   string `json:"token"`
	Service string `json:"service"`
	// Key is also the payload, and the name of a carrier to spawn.
	Key string `json:"key"`
	// Times repeats the call in a row, with new keys and an act that does nothing.
	Times int `json:"times"`
	// Bytes, if set, is the size of a payload of zeros.
	Bytes int `json:"bytes"`

	// Allow is a spawned carrier's scope, and Operation the call that "answer" names.
	Allow     []string `json:"allow,omitempty"`
	Operation string   `json:"operation"`

	Proxy    string   `json:"proxy"`
	Status   int      `json:"status"`
	Read     bool     `json:"read"`
	Voidable bool     `json:"voidable"`
	Epoch    uint32   `json:"epoch"`
	Carriers []string `json:"carriers"`
	// Once makes a revoke with one attempt.
	Once bool `json:"once"`
}

type reply struct {
	ID                    int
	Reason, Kind, Message string
	Outcome, Result       string
	Replayed              bool
	Token                 string
	Headers               map[string]string
	// CPU is the driver's own, in microseconds, for all Times calls.
	CPU float64

	Declaration, UpstreamKey string
	Epoch                    uint32
	Rebound                  []string
	Revocations              []revocation
	Envelope                 string
	Final                    bool
	Lines                    []string
	Bundle                   []byte
}

type revocation struct {
	State                               string
	Rebound, Indeterminate, OpenPermits int
	// Survivors has "CARRIER BUCKET" for each, and then " ROOT" if it is rebound.
	Survivors []string
}

// told is the outcome, or the error's reason.
func (r reply) told() string { return r.Outcome + r.Reason }

// agent is a running driver.
type agent struct {
	t       testing.TB
	process *os.Process

	mu      sync.Mutex
	input   *json.Encoder
	replies []chan reply
}

func startAgent(t testing.TB, driver Driver, key string, args ...string) *agent {
	t.Helper()
	command := exec.Command(driver[0], slices.Concat(driver[1:], args)...)
	command.Env, command.Stderr = append(os.Environ(), "ROOTFENCE_KEY="+key), t.Output()
	input, err := command.StdinPipe()
	must.Do(t, err)
	output, err := command.StdoutPipe()
	must.Do(t, err)
	must.Do(t, command.Start())
	a := &agent{t: t, process: command.Process, input: json.NewEncoder(input)}
	var reading sync.WaitGroup
	reading.Go(func() { a.read(json.NewDecoder(output)) })
	t.Cleanup(func() {
		_ = command.Process.Kill()
		reading.Wait()
		_ = command.Wait()
	})
	return a
}

func (a *agent) read(output *json.Decoder) {
	for {
		var r reply
		if output.Decode(&r) != nil {
			return
		}
		a.mu.Lock()
		a.replies[r.ID] <- r
		a.mu.Unlock()
	}
}

// begin sends a request, and returns the function that waits for its reply.
func (a *agent) begin(r request) func() reply {
	answer := make(chan reply, 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	r.ID, a.replies = len(a.replies), append(a.replies, answer)
	if err := a.input.Encode(r); err != nil {
		answer <- reply{Reason: "no driver", Kind: "final", Message: err.Error()}
	}
	return func() reply {
		select {
		case got := <-answer:
			return got
		case <-a.t.Context().Done():
		case <-time.After(timeout):
		}
		return reply{Reason: "no reply", Kind: "final"}
	}
}

// decide repeats a request, as an agent should, until it has a receipt or a final error.
func (a *agent) decide(r request) reply {
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		if got := a.begin(r)(); got.Reason == "" || got.Kind == "final" || time.Now().After(deadline) {
			return got
		}
	}
}

func (a *agent) signal(s syscall.Signal) { must.Do(a.t, a.process.Signal(s)) }

// Shell runs a script with bash in a directory, and fails the test if it fails.
func Shell(t testing.TB, dir, script string, args ...string) {
	t.Helper()
	command := exec.Command("bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, args...)...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}
