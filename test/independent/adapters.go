package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
)

// toolTimeout is longer than any pause.
const toolTimeout = 6 * time.Second

// adapters is a cluster whose agents use the proxy, the MCP gateway and River.
type adapters struct {
	upstream *upstream
	// front is the upstream's server for proxies and gateways, which a fault restarts.
	front        *http.Server
	frontAddress string
	queue        queue
	// endpoints has the URLs of each service's proxies or gateways.
	endpoints map[string][]string
	// holders has two gateways for each MCP server, and two River workers.
	holders    [][]*node
	personsKey string
	// kills has those of the stdio server's gateways. One goroutine strikes these.
	kills []gatewayKill
	// declaredAt is when the owner of crm began to declare its facts.
	declaredAt atomic.Int64
}

func (a *adapters) start(ctx context.Context, s *site) error {
	ports, claim, err := local.ClaimPorts(6)
	if err != nil {
		return err
	}
	address := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", ports.First+i) }
	a.upstream, a.frontAddress = newUpstream(newDice(s.seed, 1<<33)), address(0)
	a.declaredAt.Store(never)
	back, err := a.upstream.listen(address(1))
	if err != nil {
		return err
	}
	s.held = append(s.held, claim, back, &a.queue)
	if a.front, err = a.upstream.listen(a.frontAddress); err != nil {
		return err
	}
	frontURL, backURL := "http://"+a.frontAddress, "http://"+address(1)
	if err := s.start(ctx, s.adapterSpec(frontURL)); err != nil {
		return err
	}
	self, err := os.Executable()
	if err := errors.Join(err, a.findProxies(s), a.queue.start(ctx, s.clients[0])); err != nil {
		return err
	}
	a.personsKey = s.createKey(ctx, person, "revoker").secret
	s.insist(ctx, "limiting "+depot, func() error {
		_, err := s.command(ctx, "service", "set", depot, "--allow", "POST /do/*", "--allow", "GET /do/*")
		return err
	})
	servers := map[string][]string{
		crm: {"--upstream", frontURL + "/mcp/" + crm}, files: {"--", self, stdioRole, backURL + "/mcp/" + files},
	}
	for i, service := range []string{crm, files, jobs} {
		var pair []*node
		for j := range 2 {
			n := &node{name: fmt.Sprintf("%s-holder-%d", service, j)}
			n.argv = []string{self, workerRole, s.cluster.Path, a.queue.server.URL, backURL}
			if listen := address(2 + 2*i + j); service != jobs {
				n.argv = append([]string{
					s.binary, "mcp", "--cluster", s.cluster.Path, "--service", service, "--listen", listen,
					"--timeout", toolTimeout.String(), "--lock-file", filepath.Join(s.dir, n.name+".lock"),
				}, servers[service]...)
				n.url = "http://" + listen + "/mcp"
				a.endpoints[service] = append(a.endpoints[service], n.url)
			}
			if err := s.run(n); err != nil {
				return err
			}
			pair = append(pair, n)
		}
		a.holders = append(a.holders, pair)
	}
	return nil
}

func (s *site) adapterSpec(upstreamURL string) local.Spec {
	spec := s.spec(2)
	for _, name := range adapted {
		service := local.Service{Name: name, External: true}
		if isProxy(name) {
			service = local.Protected(name, upstreamURL)
			service.Proxy = &config.Proxy{VaryingHeaders: []string{callHeader}}
		}
		switch name {
		case bank:
			service.Declarations = config.Declarations{
				FinalStatuses: []int32{202, 500}, ReadsHaveNoEffects: true,
				FinishedWithinMs: uint32(finishedWithin.Milliseconds()),
				NoEffects:        []string{chatPattern}, NotProcessedStatuses: []int32{statusOverloaded},
			}
		case depot:
			service.Resolver = upstreamURL + "/resolve"
			service.Declarations.FinalStatuses = []int32{500}
		}
		spec.Services = append(spec.Services, service)
	}
	return spec
}

// findProxies reads node.json, since cluster.json has only one proxy for each node.
func (a *adapters) findProxies(s *site) error {
	a.endpoints = map[string][]string{}
	scheme, _, _ := strings.Cut(s.cluster.File.Nodes[0].URL, "//")
	for _, n := range s.cluster.File.Processes() {
		var settings struct {
			Services []struct{ Name, Listen string }
		}
		if err := readJSON(n.Config, &settings); err != nil {
			return err
		}
		for _, service := range settings.Services {
			if isProxy(service.Name) {
				a.endpoints[service.Name] = append(a.endpoints[service.Name], scheme+"//"+service.Listen)
			}
		}
	}
	return nil
}

func (a *adapters) stop() {
	for _, pair := range a.holders {
		for _, n := range pair {
			n.end(syscall.SIGKILL)
		}
	}
	if a.front != nil {
		a.front.Close()
	}
}

func (n *node) end(signal syscall.Signal) {
	_ = n.process.Signal(signal) // It may have exited already.
	<-n.exited
}

// injectFaults kills, pauses and restarts the gateways and workers, and restarts the upstream.
func (a *adapters) injectFaults(ctx context.Context, s *site, log func(string, ...any)) error {
	var strikers sync.WaitGroup
	errs := make([]error, len(a.holders)+1)
	for i := range errs {
		b := &blow{site: s, ctx: ctx, random: newDice(s.seed, 1<<34+uint64(i))}
		strikers.Go(func() {
			for errs[i] == nil && s.rest(4*time.Second, b.random) {
				began, name := now(), "restart the upstream"
				if i == len(a.holders) {
					errs[i] = a.restartUpstream(b)
				} else {
					b.victim = pick(b.random, a.holders[i])
					name, errs[i] = a.strikeHolder(b)
				}
				log("%s to %s  %s", clock(began), clock(now()), name)
				s.count(faultsCount, 1)
				s.count("faults: "+name, 1)
			}
		})
	}
	strikers.Wait()
	return errors.Join(errs...)
}

func (a *adapters) strikeHolder(b *blow) (name string, err error) {
	n := b.victim
	service, _, _ := strings.Cut(n.name, "-")
	if !n.running() {
		b.count("gateways and workers that could not start during a fault", 1)
		if err := b.run(n); err != nil {
			return "", err
		}
	}
	kind := pick(b.random, []string{"kill", "kill", "stop", "pause", "pause for long"})
	switch kind {
	case "kill":
		n.end(syscall.SIGKILL)
		if service == files {
			a.kills = append(a.kills, gatewayKill{n.url, now()})
		}
		err = b.run(n)
	case "stop":
		n.end(syscall.SIGTERM)
		err = b.run(n)
	default:
		pause := b.moment()
		if kind != "pause" {
			pause = overLease
		}
		_ = n.process.Signal(syscall.SIGSTOP) // One that could not start is found at its next fault.
		sleep(b.ctx, pause)
		_ = n.process.Signal(syscall.SIGCONT)
	}
	return kind + " a holder of " + service, err
}

func (a *adapters) restartUpstream(b *blow) (err error) {
	note := func() { a.upstream.locked(func() { a.upstream.restarts = append(a.upstream.restarts, now()) }) }
	note()
	a.front.Close()
	note()
	sleep(b.ctx, b.moment()/6)
	a.front, err = a.upstream.listen(a.frontAddress)
	return err
}

// declare has the owner of crm declare what has been true all along.
func (a *adapters) declare(ctx context.Context, s *site) {
	a.declaredAt.Store(now())
	s.persist(ctx, "declaring", func() (bool, error) {
		_, err := s.command(ctx, "service", "declare", crm,
			"--final-status", "-32603", "--reads-have-no-effects", "--finished-within", finishedWithin.String())
		return err == nil, err
	})
}
