package authorityapi

import (
	"context"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	// amendmentTimeout is how long a certificate waits for a partition that may have amendments. Without
	// them it is still true: it calls unknown what a person has since found out.
	amendmentTimeout = 500 * time.Millisecond
	// amendmentBytes bounds the amendments in one entry of a shard's log.
	amendmentBytes = 1 << 20
)

func inspectAll(epoch *apiv1.RootEpoch) *pb.Inspect {
	return &pb.Inspect{Root: epoch, Manifest: true, Evidence: true}
}

// GetCertificate implements apiv1.AuthorityServer.
func (a *Server) GetCertificate(
	ctx context.Context, r *apiv1.RootEpoch,
) (*apiv1.GetCertificateResponse, error) {
	detail, err := a.inspect(ctx, inspectAll(r))
	if err != nil {
		return nil, err
	}
	response, err := a.newestCertificate(ctx, a.renders, detail)
	if err != nil {
		return nil, err
	}
	return a.withMissingRows(ctx, detail, response), nil
}

// DescribeCertificate implements apiv1.AuthorityServer.
func (a *Server) DescribeCertificate(
	ctx context.Context, r *apiv1.RootEpoch,
) (*apiv1.DescribeCertificateResponse, error) {
	issued, err := a.GetCertificate(ctx, r)
	if err != nil {
		return nil, err
	}
	room := <-a.renders
	defer func() { a.renders <- room }()
	c, err := certificate.ReadUnverified(codec.BytesOf(issued.Envelope))
	if err != nil {
		return nil, err
	}
	predicate, err := json.Marshal(c, json.Deterministic(true))
	return &apiv1.DescribeCertificateResponse{Predicate: codec.View(predicate)}, err
}

// GetCertificateRevision implements apiv1.AuthorityServer.
func (a *Server) GetCertificateRevision(
	ctx context.Context, r *apiv1.GetCertificateRevisionRequest,
) (*apiv1.GetCertificateResponse, error) {
	detail, err := a.inspect(ctx, inspectAll(&apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch}))
	if err != nil {
		return nil, err
	}
	response, err := a.render(a.renders, detail, r.Revision)
	if err != nil {
		return nil, err
	}
	return a.withMissingRows(ctx, detail, response), nil
}

func (a *Server) certifier() authority.Certifier {
	return authority.Certifier{Cluster: a.cluster, Signers: a.config.Signers, Active: a.config.ActiveSigner}
}

func (a *Server) render(
	pool renderPool, detail *pb.RootDetail, revision uint32,
) (*apiv1.GetCertificateResponse, error) {
	certifier := a.certifier()
	certifier.Room = <-pool
	response, unstored, err := certifier.Render(detail, revision)
	pool <- certifier.Room
	if unstored != nil {
		a.unstored.add(unstored)
	}
	return response, err
}

func (a *Server) newestCertificate(
	ctx context.Context, pool renderPool, detail *pb.RootDetail,
) (*apiv1.GetCertificateResponse, error) {
	detail, err := a.withAmendments(ctx, detail)
	if err != nil {
		return nil, err
	}
	return a.render(pool, detail, authority.NewestRevision(detail))
}

// withAmendments has the shard store a revision for the amendments that the RootDetail lacks, and reads it again.
func (a *Server) withAmendments(ctx context.Context, detail *pb.RootDetail) (*pb.RootDetail, error) {
	for {
		news, all := a.newAmendments(ctx, detail)
		if len(news) == 0 {
			return detail, nil
		}
		err := a.storeRevision(ctx, detail, news...)
		if err == nil {
			detail, err = a.read(ctx, inspectAll(&apiv1.RootEpoch{Root: detail.Root.Root, Epoch: detail.Root.Epoch}))
		}
		// Asking again would chase the amendments that have come since the call began.
		if err != nil || all && authority.HasAmendments(detail, news) {
			return detail, err
		}
	}
}

// storeRevision leaves the shard with a revision that follows the RootDetail's. It may be another node's.
func (a *Server) storeRevision(ctx context.Context, detail *pb.RootDetail, news ...*pb.PartitionAmendments) error {
	command, err := a.certifier().Amend(detail, news, time.Now().UnixMilli())
	if err == nil {
		_, err = relay.Ask(ctx, a.config.Caller, command, &relay.Call{To: a.shardOf(detail.Root.Root)})
	}
	return err
}

// newAmendments also reports whether these are all that the partitions had.
func (a *Server) newAmendments(ctx context.Context, detail *pb.RootDetail) (news []*pb.PartitionAmendments, all bool) {
	requests := revisions.AmendmentRequests(detail)
	if len(requests) == 0 {
		return nil, true
	}
	ctx, cancel := context.WithTimeout(ctx, amendmentTimeout)
	defer cancel()
	replies := make([]*pb.PartitionAmendments, len(requests))
	relay.Concurrently(len(requests), func(i int) error {
		partitions, err := a.groups([]uint32{requests[i].Partition})
		if err == nil {
			call := &relay.Call{To: partitions[0]}
			replies[i], err = relay.Ask(ctx, a.config.Caller, requests[i].Request, call)
		}
		return err
	})
	size, all := 0, true
	for i, reply := range replies {
		if reply.GetSigned() == nil {
			continue
		}
		if size >= amendmentBytes {
			return news, false
		}
		news, size = append(news, reply), size+len(reply.Signed.Body)
		all = all && reply.Through-requests[i].Request.After < sink.AmendmentsPerReply
	}
	return news, all
}
