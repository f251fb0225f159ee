package generations

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// A claim stops only the old nodes that reach the store. The others would go on honouring tokens whose roots the new
// cluster calls ended. So a restore first asks each of them. Once most of a group has stopped, the group does nothing
// until it has read the store again, and it then finds the claim. See journal/restore-looks-first.md.

// Silence says what makes a node that does not answer count as stopped.
type Silence int

const (
	// SilenceProvesNothing is right for a cluster on several machines, whose nodes may only be cut off.
	SilenceProvesNothing Silence = iota
	// SilenceOnThisMachine is for a cluster that ran where the restore does. A closed loopback port is proof.
	SilenceOnThisMachine
	// SilenceVouchedFor is the operator's word that every node has stopped.
	SilenceVouchedFor
	// SilenceIgnored is for a rehearsal, whose old cluster is meant to run on.
	SilenceIgnored
)

const (
	askTimeout   = 3 * time.Second
	maxMapBytes  = 16 << 20
	rehearseHint = "to rehearse, give the new cluster another archive, and add --rehearse"
)

type nodeState int

const (
	// silent is a node of which nothing is known.
	silent nodeState = iota
	running
	// absentHere is one whose loopback port is closed, or is another cluster's.
	absentHere
)

// askNodes returns the state of each node in a point's map.
func askNodes(ctx context.Context, p *archive.Point) []nodeState {
	states := make([]nodeState, len(p.Map.Nodes))
	var asking sync.WaitGroup
	for i, n := range p.Map.Nodes {
		// Without a restore point the map is not signed, and anyone may have written its addresses.
		if !n.Removed && p.Number > 0 {
			asking.Go(func() { states[i] = ask(ctx, n.Url, p.Map.ClusterId) })
		}
	}
	asking.Wait()
	return states
}

// checkOldNodes refuses while the lost cluster may still run, unless this is a rehearsal. A restore into a new place
// looks just like one, so the operator says which it is. Only a cluster on one machine is taken for one unasked.
func (s *Source) checkOldNodes(ctx context.Context) error {
	switch isCopy := s.CopiedTo != ""; {
	case !isCopy && s.oldNodes == SilenceIgnored:
		return fmt.Errorf("a rehearsal needs another archive than %s, which it would take over", s.Location)
	case isCopy && s.oldNodes == SilenceProvesNothing:
		return errors.New("the new cluster has another archive, so say what this is: add --rehearse to leave the old " +
			"cluster alone, or stop all its nodes and add --old-nodes-stopped to take its place")
	case s.rehearses():
		s.Rehearsal = true
		return nil
	}
	states := askNodes(ctx, s.Point)
	var answering, unknown []*apiv1.Node
	for i, n := range s.Map.Nodes {
		switch {
		case states[i] == running:
			answering = append(answering, n)
		case n.Removed, s.oldNodes == SilenceVouchedFor, states[i] == absentHere && s.oldNodes == SilenceOnThisMachine:
		default:
			unknown = append(unknown, n)
		}
	}
	spell := func(n *apiv1.Node) string { return n.Name + " at " + n.Url }
	if len(answering) > 0 {
		return fmt.Errorf("the cluster %s still runs, and its tokens would go on acting; stop %s; %s",
			s.Map.ClusterId, phrase.SomeOf(answering, spell), rehearseHint)
	}
	if len(unknown) > 0 {
		return fmt.Errorf("the old nodes may only be out of reach, and their tokens would then go on acting; make "+
			"sure that all have stopped (%s), and add --old-nodes-stopped; %s",
			phrase.SomeOf(unknown, spell), rehearseHint)
	}
	return ctx.Err()
}

// ask sends no secret, and an answer can only refuse the restore. So it need not check the node's certificate, whose
// CA the archive lacks.
func ask(ctx context.Context, address, cluster string) nodeState {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		address+apiv1.Cluster_GetMap_FullMethodName, strings.NewReader("{}"))
	if err != nil {
		return silent
	}
	request.Header.Set("Content-Type", "application/json")
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	absent := silent
	if limits.IsLoopback(request.URL.Hostname()) {
		absent = absentHere
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return absent
	} else if err != nil {
		return silent
	}
	defer response.Body.Close()
	reply := &apiv1.GetMapResponse{}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxMapBytes))
	if err != nil || (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, reply) != nil {
		return silent
	}
	switch reply.Map.GetClusterId() {
	case cluster:
		return running
	case "":
		return silent
	}
	return absent
}

func (s *Source) rehearses() bool { return s.CopiedTo != "" && s.oldNodes != SilenceVouchedFor }
