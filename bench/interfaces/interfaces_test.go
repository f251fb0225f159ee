package interfaces

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/measure"
)

const (
	atomic   = "storage"
	external = "crm"
	roots    = 16
)

var payload = make([]byte, 64)

// fleet is a cluster with an atomic and an external service, and carriers under several roots.
type fleet struct {
	*client.Client
	file   *client.ClusterFile
	tokens []string
}

func startFleet(b *testing.B) *fleet {
	cluster := localtest.Start(b, local.Spec{
		Services: []local.Service{local.StandIn(atomic), {Name: external, External: true}},
	})
	f := &fleet{Client: localtest.Connect(b, cluster.File), file: cluster.File}
	for i := range roots {
		f.tokens = append(f.tokens, localtest.Carrier(b, f.Client, fmt.Sprint("root-", i), atomic, external))
	}
	return f
}

// withCallers runs the call from each number of callers, which wait for their answers.
func withCallers(b *testing.B, name string, call func(i int) error, counts ...int) {
	for _, callers := range counts {
		b.Run(fmt.Sprintf("%s/callers=%d", name, callers), func(b *testing.B) {
			measure.Load{Callers: callers}.Run(b, func(i int) bool { return call(i) == nil })
		})
	}
}

func BenchmarkGoClient(b *testing.B) {
	f, ctx := startFleet(b), b.Context()
	withCallers(b, "Commit", func(i int) error {
		_, err := f.Commit(ctx, atomic, &apiv1.CommitRequest{
			Token: f.tokens[i%roots], Key: rand.Text(), Payload: payload,
		})
		return err
	}, 1, 8, 64, 1024)
	withCallers(b, "CreateRootAndSpawn", func(i int) error {
		grant, err := f.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: rand.Text(), Services: []string{atomic}})
		if err == nil {
			child := &apiv1.CarrierSpec{Name: strconv.Itoa(i), Kind: "task", Services: []string{atomic}}
			_, err = f.Spawn(ctx, &apiv1.SpawnRequest{Token: grant.Token, Carriers: []*apiv1.CarrierSpec{child}})
		}
		return err
	}, 1, 64)

	g := f.Guard(external)
	defer g.Close(ctx)
	instant := guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		return guard.Result{}, nil
	})
	withCallers(b, "Guard", func(i int) error {
		_, err := g.Do(ctx, guard.Effect{Token: f.tokens[i%roots], Key: rand.Text(), Payload: payload}, instant)
		return err
	}, 1, 8, 64, 1024)
}

func BenchmarkJSON(b *testing.B) {
	f := startFleet(b)
	var url string
	for _, node := range f.file.Nodes {
		if url == "" && node.Hosts(atomic) {
			url = node.URL + apiv1.Sink_Commit_FullMethodName
		}
	}
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	defer web.CloseIdleConnections()
	for _, size := range []int{64, 48 << 10} {
		encoded := strings.Repeat("A", size/3*4)
		withCallers(b, fmt.Sprint("bytes=", size), func(i int) error {
			return post(web, url, `{"token":"`+f.tokens[i%roots]+`","key":"`+rand.Text()+`","payload":"`+encoded+`"}`)
		}, 1, 64)
	}
}

func post(web *http.Client, url, body string) error {
	response, err := web.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, answer)
	}
	return err
}

// BenchmarkExport reads one root's ledger, all of it in one partition, through the client and as "ledger export" does.
func BenchmarkExport(b *testing.B) {
	f := startFleet(b)
	for i, rows := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) {
			f.fill(b, f.tokens[i], rows)
			root := fmt.Sprint("root-", i)
			run := func(name string, want int, read func(*lineCounter) error) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						var lines lineCounter
						if err := read(&lines); err != nil || int(lines) != want {
							b.Fatalf("got %d of %d lines: %v", lines, want, err)
						}
					}
				})
			}
			export := func(format incident.LedgerFormat) func(*lineCounter) error {
				return func(lines *lineCounter) error {
					set := incident.Epochs{{Root: root, Epoch: 1}}
					_, err := incident.ExportLedger(b.Context(), f.Client, set, format, lines)
					return err
				}
			}
			run("Acceptances", rows, func(lines *lineCounter) (err error) {
				for _, err = range f.Acceptances(b.Context(), &apiv1.RootEpoch{Root: root, Epoch: 1}) {
					*lines++
				}
				return err
			})
			run("JSONLines", rows, export(incident.JSONLines))
			run("CSV", 1+rows, export(incident.CSV))
		})
	}
}

func (f *fleet) fill(b *testing.B, token string, rows int) {
	var open sync.WaitGroup
	window := make(chan struct{}, 2048)
	for key := 0; key < rows && !b.Failed(); key++ {
		window <- struct{}{}
		open.Add(1)
		request := &apiv1.CommitRequest{Token: token, Key: strconv.Itoa(key), Payload: payload}
		f.CommitFunc(b.Context(), atomic, request, client.Options{}, func(_ *apiv1.CommitResponse, err error) {
			if err != nil {
				b.Error(err)
			}
			<-window
			open.Done()
		})
	}
	open.Wait()
}

type lineCounter int

func (n *lineCounter) Write(p []byte) (int, error) {
	*n += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}
