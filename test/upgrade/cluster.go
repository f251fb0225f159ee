// Package upgrade checks that this program takes over what an earlier release stored.
//
// The command in generate runs the release, and packs its directories into testdata together with a Record of what
// it answered. The tests unpack them and ask this program the same. Both speak plain JSON over HTTP, so that nothing
// in a record depends on this tree's client or message types.
package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

const timeout = 2 * time.Minute

// Authority is the Call.To of the authority's nodes.
const Authority = "authority"

// Cluster is the processes of a directory that `rootfence init` wrote.
type Cluster struct {
	Dir, Program string
	File         *client.ClusterFile
	running      []*exec.Cmd
}

// Open reads the directory's cluster.json.
func Open(dir, program string) (*Cluster, error) {
	file, err := client.ReadClusterFile(filepath.Join(dir, "cluster.json"))
	return &Cluster{Dir: dir, Program: program, File: file}, err
}

// Names lists each node once, although cluster.json has a shared sink once for each of its services.
func (c *Cluster) Names() (names []string) {
	for _, node := range c.File.Nodes {
		if !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// SettingsPath returns a node's node.json.
func (c *Cluster) SettingsPath(node string) string {
	return filepath.Join(c.Dir, "nodes", node, "node.json")
}

// LogPath returns the file that a node's output goes to.
func (c *Cluster) LogPath(node string) string { return filepath.Join(c.Dir, node+".log") }

// Run runs one command of the program against the cluster, and returns what it printed.
func (c *Cluster) Run(args ...string) (string, error) {
	command := exec.Command(c.Program, args...)
	command.Dir, command.Env = c.Dir, append(os.Environ(), "ROOTFENCE_CLUSTER=cluster.json")
	output, err := command.CombinedOutput()
	if err != nil {
		return string(output), fmt.Errorf("rootfence %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return string(output), nil
}

// Start starts every node, and waits until each is ready.
func (c *Cluster) Start() error {
	for _, node := range c.Names() {
		log, err := os.Create(c.LogPath(node))
		if err != nil {
			return err
		}
		command := exec.Command(c.Program, "serve", "--config", c.SettingsPath(node))
		command.Stdout, command.Stderr = log, log
		if err := errors.Join(command.Start(), log.Close()); err != nil {
			return err
		}
		c.running = append(c.running, command)
	}
	for _, node := range c.File.Nodes {
		if err := Eventually(func() error { return checkReady(node.URL) }); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return nil
}

func checkReady(url string) error {
	reply, err := http.Get(url + "/readyz?leaders")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("not ready: %s", text)
	}
	return err
}

// Stop sends every node the signal, and waits until they are gone.
func (c *Cluster) Stop(signal syscall.Signal) {
	for _, command := range c.running {
		_ = command.Process.Signal(signal) // It may have ended already.
	}
	for _, command := range c.running {
		_ = command.Wait() // It ends by the signal.
	}
	c.running = nil
}

// Kill sends one node SIGKILL.
func (c *Cluster) Kill(node string) error {
	return c.running[slices.Index(c.Names(), node)].Process.Kill()
}

// Eventually calls try until it succeeds, or returns its last error after two minutes.
func Eventually(try func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Object is a JSON object.
type Object = map[string]any

// Call is one request of the API.
type Call struct {
	// To is Authority, or the name of a service.
	To string `json:"to"`
	// Method is such as "Sink/Commit".
	Method string `json:"method"`
	// Key is empty for the operator's.
	Key     string `json:"key,omitempty"`
	Request Object `json:"request"`
}

// Answer is a reply, or the reason for a refusal.
type Answer struct {
	Reply  Object `json:"reply,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Message explains the refusal, such as what a revoke waits for. Its wording may change, so no record keeps it.
	Message string `json:"-"`
}

// Ask repeats a call until it has an answer that is not temporary.
func (c *Cluster) Ask(call Call) (answer Answer, err error) {
	err = Eventually(func() (err error) {
		answer, err = c.AskOnce(call)
		return err
	})
	return answer, err
}

// AskOnce returns an error for a refusal that is temporary, or an outcome that is unknown.
func (c *Cluster) AskOnce(call Call) (Answer, error) {
	at := slices.IndexFunc(c.File.Nodes, func(n client.ClusterNode) bool {
		return n.Role == call.To || n.Service == call.To
	})
	body, err := json.Marshal(call.Request)
	if err != nil {
		return Answer{}, err
	}
	url := c.File.Nodes[at].URL + "/rootfence.v1." + call.Method
	request, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	if call.Key == "" {
		call.Key = c.File.OperatorKey
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + call.Key}}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer reply.Body.Close()
	var content Object
	if err := json.NewDecoder(reply.Body).Decode(&content); err != nil || reply.StatusCode == http.StatusOK {
		return Answer{Reply: content}, err
	}
	refusal := reason.Reason(Text(content, "details", 0, "debug", "reason"))
	passing := refusal == reason.OutcomeUnknown || refusal.Temporary() && refusal != reason.Pending
	if refusal == "" || refusal == reason.Invalid || passing {
		return Answer{}, fmt.Errorf("%s %s: %v", call.Method, body, content)
	}
	return Answer{Reason: string(refusal), Message: Text(content, "message")}, nil
}

// SpawnWhenThereIsRoom spawns one carrier, and waits for a seal if the root is full.
func (c *Cluster) SpawnWhenThereIsRoom(parent, name string) (carrier Carrier, err error) {
	err = Eventually(func() error {
		answer, err := c.AskOnce(Spawn(parent, name))
		if answer.Reason != "" {
			return fmt.Errorf("the spawn of %s got %s: %s", name, answer.Reason, answer.Message)
		}
		spawned := Find(answer.Reply, "carriers", 0)
		carrier = Carrier{ID: Text(spawned, "id"), Token: Text(spawned, "token")}
		return err
	})
	return carrier, err
}

// Find follows names and positions into a JSON value. It returns nil for what is not there.
func Find(value any, path ...any) any {
	for _, step := range path {
		switch step := step.(type) {
		case string:
			object, _ := value.(Object)
			value = object[step]
		case int:
			list, _ := value.([]any)
			if step >= len(list) {
				return nil
			}
			value = list[step]
		}
	}
	return value
}

// Text is Find for a string.
func Text(value any, path ...any) string {
	text, _ := Find(value, path...).(string)
	return text
}
