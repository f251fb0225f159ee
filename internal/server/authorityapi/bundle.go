package authorityapi

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"sync/atomic"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
	"github.com/rootfence/rootfence/reason"
)

// A node makes one bundle at a time, in memory.
const (
	rootsPerBundle = 2000
	// bundleBytes bounds its content, before compression.
	bundleBytes = 32 << 20
)

var errBundleTooLarge = reason.TooLarge.Errorf("a node makes bundles of up to %d roots and %d MiB; "+
	"write this one with `rootfence bundle`", rootsPerBundle, bundleBytes>>20)

// evidence is one epoch's part of a bundle.
type evidence struct {
	envelope certificate.Packed
	rows     []certificate.Packed
}

// GetBundle implements apiv1.AuthorityServer.
func (a *Server) GetBundle(ctx context.Context, r *apiv1.SignIndexRequest) (*apiv1.GetBundleResponse, error) {
	if len(r.Roots) > rootsPerBundle {
		return nil, cmp.Or[error](a.mayRead(ctx, r.Roots...), errBundleTooLarge)
	}
	index, roots, err := a.beginIndex(ctx, r)
	if err != nil {
		return nil, err
	}
	if len(roots) > rootsPerBundle {
		return nil, errBundleTooLarge
	}
	if !a.bundling.CompareAndSwap(false, true) {
		return nil, reason.Overloaded.Errorf("this node is making another bundle; try again")
	}
	defer a.bundling.Store(false)
	parts, room := make([]evidence, len(roots)), new(atomic.Int64)
	room.Store(bundleBytes)
	signed, err := a.signIndex(ctx, index, roots, func(ctx context.Context, i int, envelope []byte) (err error) {
		parts[i], err = a.gather(ctx, roots[i], envelope, room)
		return err
	})
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	bundle := certificate.NewBundleWriter(&file)
	for i, part := range parts {
		err = cmp.Or(err, bundle.Add(roots[i], part.envelope))
		for _, rows := range part.rows {
			err = cmp.Or(err, bundle.AddRows(rows))
		}
	}
	err = cmp.Or(err, bundle.Close(signed))
	return &apiv1.GetBundleResponse{Bundle: file.Bytes()}, err
}

// gather takes the size of what it reads out of room.
func (a *Server) gather(ctx context.Context, root ident.Root, envelope []byte, room *atomic.Int64) (evidence, error) {
	part := evidence{envelope: certificate.Pack(envelope)}
	room.Add(-int64(len(envelope)))
	for request := (&apiv1.ListAcceptancesRequest{Root: root.Name(), Epoch: root.Epoch()}); ; {
		page, err := a.ListAcceptances(ctx, request)
		if err != nil {
			return part, err
		}
		if len(page.MissingRows) > 0 && page.KnownUntil == "" {
			return part, reason.Invalid.Errorf("a restore has lost rows that the certificate of %s counts (%s); "+
				"leave it out of the bundle", root, strings.Join(page.MissingRows, "; "))
		}
		rows, err := jsonrows.Encode(page.Acceptances)
		if room.Add(-int64(len(rows))) < 0 {
			return part, errBundleTooLarge
		}
		part.rows, request.PageToken = append(part.rows, certificate.Pack(rows)), page.NextPageToken
		if err != nil || request.PageToken == "" {
			return part, err
		}
	}
}
