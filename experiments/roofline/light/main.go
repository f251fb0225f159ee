//go:build linux && amd64

// Light is a speed-of-light prototype of the sinks and of a revoke. It starts the nodes, plays the storm
// against them, checks the answers, and prints one line. ../README.md says what it leaves out.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

var (
	dir    = flag.String("dir", os.TempDir(), "where the logs and stores go")
	layout = flag.String("layout", "spread",
		"trio: three processes a service; spread: three in all, each leads a third; one: three in all, one leads")
	shell = flag.String("shell", "thread",
		"goroutines; loop: one thread does all; thread: a loop, and a thread for the disk")
	raw      = flag.Bool("raw", true, "make system calls without telling Go's scheduler")
	threads  = flag.Int("threads", 6, "a node's GOMAXPROCS, before lanes and fronts")
	fronts   = flag.Bool("fronts", false, "check each client's requests on a thread of its own")
	lanes    = flag.Int("lanes", 1, "execution lanes of each service")
	parallel = flag.Int("parallel", 256, "the least batch that uses several cores")
	prefetch = flag.Bool("prefetch", true, "fetch the memory of 32 effects at once")
	huge     = flag.Bool("huge", true, "put the tables in huge pages")
	spare    = flag.Duration("spare", 20*time.Millisecond, "how long the second follower's entries are held")
	tick     = flag.Duration("tick", 0, "the least time between a leader's entries of effects")
	gather   = flag.Duration("gather", 0, "how long a leader's own sync waits for another leader's entries")
	fences   = flag.String("fences", "now",
		"now: a round of its own; both: the same, to both followers; ride: in the next entry")
	settles = flag.String("settles", "ride", "now: a round of its own; ride: in the next entry")
	overlap = flag.Bool("overlap", false, "send the fences while the cut is being committed")
	keep    = flag.Duration("checkpoint", 30*time.Second,
		"how often rows are digested and written to Pebble; 0 is never")

	services = flag.Int("services", 12, "services, with Zipf weights")
	external = flag.Uint("external", 0b1100, "the external services, as bits")
	rate     = flag.Float64("rate", 150000, "effects a second")
	revokes  = flag.Float64("revokes", 83, "revokes a second")
	linger   = flag.Duration("linger", 5*time.Millisecond, "the time between a client's messages to a node")
	clients  = flag.Int("clients", 1, "clients, each with its own connections")
	seconds  = flag.Float64("seconds", 30, "the length of the measured traffic")
)

const (
	roots, carriers = 40000, 300
	warmUp, rest    = int64(time.Second), int64(700 * time.Millisecond)
	never           = math.MaxInt64
)

// Traffic runs from start until end, and is measured after the warm-up.
var start, end int64

func setStart(at int64) { start, end = at, at+warmUp+int64(*seconds*1e9) }

// The authority is the group after the services. The nodes are followed by the upstream, the operator and the clients.
func authorityGroup() int { return *services }
func upstreamID() int     { return members(authorityGroup()).top() + 1 }
func operatorID() int     { return upstreamID() + 1 }

// trio is a group's leader, its first follower and its spare.
type trio [3]int

func (t trio) top() int { return slices.Max(t[:]) }

func members(group int) trio {
	switch *layout {
	case "trio":
		return trio{3 * group, 3*group + 1, 3*group + 2}
	case "spread":
		return trio{group % 3, (group + 1) % 3, (group + 2) % 3}
	}
	return trio{0, 1, 2}
}

func share(service int) float64 {
	sum := 0.0
	for s := range *services {
		sum += 1 / float64(s+1)
	}
	return 1 / float64(service+1) / sum
}

// neighbours lists those that an endpoint has a connection to.
func neighbours(id int) (others []int) {
	add := func(a, b int) {
		if a != b && (a == id || b == id) {
			others = append(others, a+b-id)
		}
	}
	authority := members(authorityGroup())[0]
	add(authority, operatorID())
	for g := range *services + 1 {
		m := members(g)
		add(m[0], m[1])
		add(m[0], m[2])
		add(m[0], authority)
		if *external>>g&1 == 1 {
			add(m[0], upstreamID())
		}
		for c := 0; c < *clients && g < *services; c++ {
			add(m[0], operatorID()+1+c)
		}
	}
	slices.Sort(others)
	return slices.Compact(others)
}

func main() {
	flag.Parse()
	if id, err := strconv.Atoi(os.Getenv("NODE")); err == nil {
		runNode(id)
		return
	}
	runtime.GOMAXPROCS(*clients + 6)
	*dir = sys.Must(os.MkdirTemp(*dir, "light"))
	defer os.RemoveAll(*dir)
	ends := make([][]*os.File, operatorID()+1+*clients)
	for a := range ends {
		for _, b := range neighbours(a) {
			if a < b {
				x, y := sys.Pair()
				ends[a], ends[b] = append(ends[a], x), append(ends[b], y)
			}
		}
	}
	if *shell == "goroutines" || !*raw {
		// The nodes inherit this thread's timer slack, and the product runs with 500 µs.
		runtime.LockOSThread()
		sys.Check(unix.Prctl(unix.PR_SET_TIMERSLACK, 500_000, 0, 0, 0))
	}
	var outputs []*bufio.Reader
	var inputs []*os.File
	for id := range upstreamID() {
		node := exec.Command(sys.Must(os.Executable()), append(os.Args[1:], "-dir", *dir)...)
		node.Env, node.ExtraFiles, node.Stderr = append(os.Environ(), fmt.Sprint("NODE=", id)), ends[id], os.Stderr
		r, w, err := os.Pipe()
		sys.Check(err)
		node.Stdin, inputs = r, append(inputs, w)
		outputs = append(outputs, bufio.NewReader(sys.Must(node.StdoutPipe())))
		sys.Check(node.Start())
		defer func() { _, _ = node.Process.Kill(), node.Wait() }() // It has reported by then, or has failed.
	}
	sys.Check(unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0))
	runtime.UnlockOSThread()
	l := newLoad(ends)
	for _, out := range outputs {
		sys.Must(out.ReadString('\n'))
	}
	setStart(sys.Now() + 1e8)
	for _, in := range inputs {
		fmt.Fprintln(in, start)
	}
	l.run()
	reports := make([]report, len(outputs))
	for i, out := range outputs {
		sys.Check(json.NewDecoder(out).Decode(&reports[i]))
	}
	l.print(reports)
}
