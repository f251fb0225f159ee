// Command lowdisk revokes every root of a cluster whose disks are at the low-disk mark. Each node gets a tmpfs
// of its own, so run it as root. See journal/disk-reserve.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

const (
	workers = 64
	// quietTime lets every group checkpoint, so that no space comes free by itself during the revoke.
	quietTime = 50 * time.Second
	// fixedReserve is the mark of a program that has no metric for it.
	fixedReserve = 512 << 20
)

var (
	binary   = flag.String("binary", "bin/rootfence", "the program")
	dir      = flag.String("dir", "", "a new directory for the cluster")
	roots    = flag.Int("roots", 40_000, "how many roots to revoke")
	carriers = flag.Int("carriers", 300, "the carriers of each root")
	services = flag.Int("services", 12, "the services of each carrier")
	effects  = flag.Int("effects", 1, "at how many of its services each carrier acts")
	colocate = flag.Bool("colocate", true, "host every group on three nodes")
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	flag.Parse()
	ctx := context.Background()
	spec := local.Spec{Dir: *dir, Binary: *binary, Colocate: *colocate}
	var names []string
	for i := range *services {
		names = append(names, fmt.Sprint("service-", i))
		spec.Services = append(spec.Services, local.Service{Name: names[i], Handler: "generic"})
	}
	cluster := must(local.Start(ctx, spec))
	nodes := cluster.File.Nodes
	defer func() {
		log.Println("stopped:", cluster.Stop())
		for _, node := range nodes {
			_ = syscall.Unmount(node.DataDir, 0)
		}
	}()
	for _, node := range nodes {
		moveToTmpfs(cluster, node)
	}
	c := must(client.Open(ctx, *dir+"/cluster.json"))
	eachRoot(func(root string) { run(ctx, c, root, names) })
	log.Println("the roots are live")
	time.Sleep(quietTime)

	least := make([]int64, len(nodes))
	for i, node := range nodes {
		used, _ := space(node)
		size := used + reserve(node) - 1<<20
		check(syscall.Mount("", node.DataDir, "", syscall.MS_REMOUNT, fmt.Sprint("size=", size)))
		_, least[i] = space(node)
		log.Printf("%s uses %d MiB, and has %d MiB free", node.Name, used>>20, least[i]>>20)
	}
	time.Sleep(2 * time.Second)
	revoked := make(chan error, 1)
	began := time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(ctx, 4*time.Minute)
		defer cancel()
		request := &apiv1.RevokeRequest{Labels: map[string]string{"team": "all"}, RequestId: "all", Reason: "a test"}
		_, err := c.RevokeAndWait(ctx, request)
		log.Printf("the revoke took %v", time.Since(began))
		time.Sleep(quietTime)
		revoked <- err
	}()
	for len(revoked) == 0 {
		for i, node := range nodes {
			_, free := space(node)
			least[i] = min(least[i], free)
		}
		time.Sleep(20 * time.Millisecond)
	}
	for i, node := range nodes {
		used, _ := space(node)
		log.Printf("%s uses %d MiB, and had at least %d MiB free", node.Name, used>>20, least[i]>>20)
	}
	check(cluster.Crashes())
	check(<-revoked)
	eachRoot(func(root string) {
		if !must(c.GetCertificate(ctx, &apiv1.RootEpoch{Root: root})).Final {
			log.Panic(root, " has no final certificate")
		}
	})
	log.Printf("all %d roots are certified, and no node stopped", *roots)
}

func moveToTmpfs(cluster *local.Cluster, node client.ClusterNode) {
	check(cluster.Terminate(node.Name))
	check(os.Rename(node.DataDir, node.DataDir+".old"))
	check(os.Mkdir(node.DataDir, 0o700))
	check(syscall.Mount("tmpfs", node.DataDir, "tmpfs", 0, "size=24g,mode=700"))
	check(exec.Command("cp", "-a", node.DataDir+".old/.", node.DataDir).Run())
	check(cluster.Restart(node.Name))
}

func eachRoot(do func(root string)) {
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			for i := worker; i < *roots; i += workers {
				do(fmt.Sprint("run-", i))
			}
		})
	}
	running.Wait()
}

// run creates a root, whose carriers act.
func run(ctx context.Context, c *client.Client, root string, names []string) {
	create := &apiv1.CreateRootRequest{Root: root, Services: names, Labels: map[string]string{"team": "all"}}
	spawn := &apiv1.SpawnRequest{Token: must(c.CreateRoot(ctx, create)).Token}
	for i := range *carriers {
		spec := &apiv1.CarrierSpec{Name: fmt.Sprint("worker-", i), Kind: "task", Services: names}
		spawn.Carriers = append(spawn.Carriers, spec)
	}
	var acting sync.WaitGroup
	done := func(_ *apiv1.CommitResponse, err error) {
		if err != nil {
			log.Println("an effect failed:", err)
		}
		acting.Done()
	}
	for i, carrier := range must(c.Spawn(ctx, spawn)).Carriers {
		for n := range *effects {
			acting.Add(1)
			request := &apiv1.CommitRequest{Token: carrier.Token, Key: "k"}
			c.CommitFunc(ctx, names[(i+n)%len(names)], request, client.Options{}, done)
		}
	}
	acting.Wait()
}

func space(node client.ClusterNode) (used, free int64) {
	var disk syscall.Statfs_t
	check(syscall.Statfs(node.DataDir, &disk))
	return int64(disk.Blocks-disk.Bfree) * disk.Bsize, int64(disk.Bavail) * disk.Bsize
}

func reserve(node client.ClusterNode) int64 {
	response, err := http.Get(node.URL + "/metrics")
	check(err)
	defer response.Body.Close()
	found := regexp.MustCompile(`(?m)^rootfence_disk_reserve_bytes (\S+)`).FindSubmatch(must(io.ReadAll(response.Body)))
	if found == nil {
		return fixedReserve
	}
	return int64(must(strconv.ParseFloat(string(found[1]), 64)))
}
