package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/rootfence/rootfence/client"
)

// Command is the subcommand of "rootfence drill" that calls Serve.
const Command = "hostile"

// Job is a Client for another process to run. That keeps its thousands of dials and goroutines from delaying
// the clients that are being measured.
type Job struct {
	Kind Kind
	URL  string
	// Cluster is the cluster.json that says which certificates to trust.
	Cluster                     string
	Connections, Streams, Bytes int
	// For counts from when the process is ready to attack.
	For time.Duration
}

// Counts are a Client's at its end.
type Counts struct {
	Opened, Closed int64
	// NoAttack says why the attack did not take place, if it did not.
	NoAttack string
}

// Run has the rootfence program keep up the connections for the job's time, or until ctx ends.
func (j Job) Run(ctx context.Context, program string) (counts Counts, err error) {
	var output, complaint bytes.Buffer
	child := exec.Command(program, "drill", Command)
	child.Stdout, child.Stderr = &output, &complaint
	input, err := child.StdinPipe()
	if err != nil {
		return counts, err
	}
	if err := child.Start(); err != nil {
		return counts, err
	}
	_ = json.NewEncoder(input).Encode(j) // it fails only if the child has ended, which Wait reports
	defer context.AfterFunc(ctx, func() { input.Close() })()
	if err := child.Wait(); err != nil {
		return counts, fmt.Errorf("the hostile clients' process failed: %w: %s", err, complaint.Bytes())
	}
	return counts, json.Unmarshal(output.Bytes(), &counts)
}

// Serve reads a Job and runs it, and then writes the Counts. It stops early if the input ends, as when the parent dies.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	var j Job
	if err := json.NewDecoder(input).Decode(&j); err != nil {
		return err
	}
	file, err := client.ReadClusterFile(j.Cluster)
	if err != nil {
		return err
	}
	config, err := file.Config()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, j.For)
	defer cancel()
	go func() {
		awaitEnd(input)
		cancel()
	}()
	c := &Client{
		Kind: j.Kind, URL: j.URL, TLS: config.TLS, Connections: j.Connections, Streams: j.Streams, Bytes: j.Bytes,
	}
	var counts Counts
	if err := c.Run(ctx); errors.Is(err, ErrNoAttack) {
		counts.NoAttack = err.Error()
	} else if err != nil {
		return err
	}
	counts.Opened, counts.Closed = c.Opened.Load(), c.Closed.Load()
	return json.NewEncoder(output).Encode(counts)
}
