// Command heldports measures revokes, an established agent and memory while hostile clients hold every
// authority node's client port. It starts three nodes, which also host the agent's service:
//
//	go run ./experiments/heldports -program bin/rootfence -kind idle -connections 5500
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/must"
)

const (
	service = "tickets"
	revokes = 50
	timeout = time.Second
)

func main() {
	program := flag.String("program", "rootfence", "the program that the nodes run")
	secure := flag.Bool("tls", false, "use TLS")
	kind := flag.String("kind", string(hostile.Idle), fmt.Sprint("one of ", hostile.Kinds))
	connections := flag.Int("connections", 0, "for each node")
	streams := flag.Int("streams", 0, "for each connection")
	mib := flag.Int("mib", 0, "for each stream or body")
	withToken := flag.Bool("token", false, "show a revoked root's token first")
	warmUp := flag.Duration("warm-up", 4*time.Second, "from the hostile clients' start to the first revoke")
	target := flag.String("attack", "", "for the child process: the cluster.json")
	show := flag.String("show", "", "for the child process: the token")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if *target != "" {
		attack(must.Get(client.ReadClusterFile(*target)), func() *hostile.Client {
			return &hostile.Client{
				Kind: hostile.Kind(*kind), Token: *show, Connections: *connections, Streams: *streams,
				Bytes: *mib << 20,
			}
		})
		return
	}
	dir := must.Get(os.MkdirTemp("", "heldports-"))
	defer os.RemoveAll(dir)
	cluster := must.Get(local.Start(context.Background(), local.Spec{
		Dir: dir, Binary: *program, Colocate: true, TLS: *secure, Services: []local.Service{local.StandIn(service)},
	}))
	defer func() { must.Get(0, cluster.Stop()) }()
	file := cluster.File
	ctx, stop := context.WithCancel(context.Background())
	operator, config := must.Get(file.Connect(ctx)), must.Get(file.Config())
	var roots []string
	for range 2 * revokes {
		root, _ := newRoot(ctx, operator)
		roots = append(roots, root)
	}
	var shown string
	if *withToken {
		root, token := newRoot(ctx, operator)
		must.Get(0, revoke(config, root))
		shown = token
	}
	_, token := newRoot(ctx, operator)
	agent := must.Get(client.New(ctx, client.Config{URLs: config.URLs, TLS: config.TLS}))
	must.Get(agent.Commit(ctx, service, &apiv1.CommitRequest{Token: token, Key: "first"}))

	var running sync.WaitGroup
	running.Go(func() { work(ctx, agent, token) })
	// The hostile clients get a process of their own, so that they do not delay the measured ones in Go's scheduler.
	attacker := exec.CommandContext(ctx, os.Args[0], append(os.Args[1:], "-attack", cluster.Path, "-show", shown)...)
	must.Get(0, attacker.Start())
	log.Print("the hostile clients start")
	time.Sleep(*warmUp)
	timeRevokes("revokes by operatorUrl", config, roots[:revokes])
	config.OperatorURLs = nil
	timeRevokes("revokes by url", config, roots[revokes:])
	stop()
	running.Wait()
	_ = attacker.Wait() // it was killed
	for _, node := range file.Nodes {
		process := must.Get(procfs.NewProc(node.PID))
		log.Printf("%s: peak memory %d MiB, %.0f s of CPU",
			node.Name, must.Get(process.NewStatus()).VmHWM>>20, must.Get(process.Stat()).CPUTime())
	}
	spent := attacker.ProcessState.UserTime() + attacker.ProcessState.SystemTime()
	log.Printf("hostile clients: %.0f s of CPU", spent.Seconds())
}

func attack(file *client.ClusterFile, newClient func() *hostile.Client) {
	var running sync.WaitGroup
	for _, node := range file.Nodes {
		c := newClient()
		c.URL, c.TLS = node.URL, must.Get(file.Config()).TLS
		running.Go(func() { must.Get(0, c.Run(context.Background())) })
	}
	running.Wait()
}

func newRoot(ctx context.Context, operator *client.Client) (root, token string) {
	root, services := rand.Text(), []string{service}
	grant := must.Get(operator.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: root, Services: services}))
	spawned := must.Get(operator.Spawn(ctx, &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "worker", Kind: "task", Services: services}},
	}))
	return root, spawned.Carriers[0].Token
}

// revoke connects anew, as the command line does, and waits for the acknowledgement.
func revoke(config client.Config, root string) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	operator, err := client.New(ctx, config)
	if err != nil {
		return err
	}
	defer operator.Close()
	_, err = operator.Revoke(ctx, &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: root, Epoch: 1}}, Reason: "test",
	})
	return err
}

// tally has the times of the calls that succeeded.
type tally struct {
	times  []time.Duration
	failed int
	// last is the last failure's message, and repeats how often it has come in a row.
	last    string
	repeats int
}

func (t *tally) printRepeats() {
	if t.repeats > 1 {
		log.Printf("that failure came %d times in a row", t.repeats)
	}
	t.last, t.repeats = "", 0
}

func (t *tally) add(began time.Time, err error) {
	if err != nil {
		t.failed++
		if err.Error() != t.last {
			t.printRepeats()
			log.Printf("failed after %v: %v", time.Since(began).Round(100*time.Microsecond), err)
		}
		t.last, t.repeats = err.Error(), t.repeats+1
		return
	}
	t.printRepeats()
	t.times = append(t.times, time.Since(began).Round(100*time.Microsecond))
}

func (t *tally) print(what string) {
	t.printRepeats()
	slices.Sort(t.times)
	if n := len(t.times); n > 0 {
		log.Printf("%s: %d failed, %d took a median of %v and at most %v",
			what, t.failed, n, t.times[n/2], t.times[n-1])
	} else {
		log.Printf("%s: all %d failed", what, t.failed)
	}
}

func timeRevokes(what string, config client.Config, roots []string) {
	var t tally
	for _, root := range roots {
		began := time.Now()
		t.add(began, revoke(config, root))
		time.Sleep(100*time.Millisecond - time.Since(began))
	}
	t.print(what)
}

// work commits with no retries, so that a closed connection shows as a failure.
func work(ctx context.Context, agent *client.Client, token string) {
	var t tally
	once, ended := client.Options{Once: true, Timeout: timeout}, make(chan error, 1)
	for ctx.Err() == nil {
		began := time.Now()
		agent.CommitFunc(context.WithoutCancel(ctx), service, &apiv1.CommitRequest{Token: token, Key: rand.Text()},
			once, func(_ *apiv1.CommitResponse, err error) { ended <- err })
		t.add(began, <-ended)
	}
	t.print("the agent's effects")
}
