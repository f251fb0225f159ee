# mark: fixed
"""A program has one gRPC channel to an edge. It commits to a healthy service on Sink/Stream. With an API key it also
lists the ledger of a root at another service, whose nodes are down. --control lists nothing."""

import json
import os
import signal
import subprocess

import rig

PROGRAM = """package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/rootfence/rootfence/api/apiv1"
)

func main() {
	address, key, token, lists := strings.TrimPrefix(os.Args[1], "http://"), os.Args[2], os.Args[3], os.Args[4] == "True"
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	stream, err := apiv1.NewSinkClient(conn).Stream(ctx)
	if err != nil {
		log.Fatal(err)
	}
	var failed atomic.Int64
	go func() {
		keyed := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+key)
		for ; lists; time.Sleep(time.Second) {
			if _, err := apiv1.NewAuthorityClient(conn).ListAcceptances(keyed, &apiv1.ListAcceptancesRequest{Root: "other"}); err != nil {
				failed.Add(1)
			}
		}
	}()
	confirmed, ended, began := 0, "", time.Now()
	for id := uint64(1); time.Since(began) < 20*time.Second; id++ {
		commit := &apiv1.CommitRequest{Token: token, Key: fmt.Sprint("k", id), Payload: []byte("x")}
		_ = stream.Send(&apiv1.SinkBatch{Service: "tickets", Calls: []*apiv1.SinkCall{{Id: id, Commit: commit}}})
		got, err := stream.Recv()
		if err != nil {
			ended = fmt.Sprintf("after %.0f s with %v", time.Since(began).Seconds(), err)
			break
		}
		if got.Answers[0].Error == nil {
			confirmed++
		}
		time.Sleep(20 * time.Millisecond)
	}
	_ = json.NewEncoder(os.Stdout).Encode([]any{confirmed, failed.Load(), ended})
}
"""


def case():
    with rig.Cluster("--edges", "1", "--isolate", "--services", "tickets,crm") as cluster:
        source, program = cluster.dir + "/stream.go", cluster.dir + "/stream"
        with open(source, "w") as f:
            f.write(PROGRAM)
        subprocess.run(["go", "build", "-o", program, source], check=True)
        token = cluster.carrier("run", ["tickets"])["token"]
        cluster.carrier("other", ["crm"])
        for node in cluster.of("crm"):
            os.kill(node["pid"], signal.SIGKILL)
        argv = [program, cluster.edges[0]["url"], cluster.key, token, str(not rig.CONTROL)]
        confirmed, failed, ended = json.loads(subprocess.check_output(argv, timeout=60))
        if not confirmed:
            raise rig.CannotTell(f"no commit was confirmed; the stream ended {ended}")
        return bool(
            ended
        ), f"{confirmed} commits were confirmed and {failed} lists failed; the stream ended {ended or 'never'}"


rig.main(case)
