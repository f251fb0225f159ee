package incident

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
)

// WriteBundle writes the certificates of final epochs, their ledger rows and a signed
// index. The file appears only once it has been verified, as an auditor would verify it.
func WriteBundle(
	ctx context.Context, c *client.Client, trust *certificate.Trust, set Epochs, title, path string,
) (bundle *certificate.Bundle, err error) {
	if err := set.CheckCut(); err != nil {
		return nil, err
	}
	if pending := set.Where(IsPending); len(pending) > 0 {
		return nil, fmt.Errorf("a bundle holds only final certificates, and some are pending (%s); "+
			"`rootfence revocation` names what they wait for", pending.Some())
	}
	err = atomicfile.Fill(path, 0o600, func(file *os.File) error {
		if err := streamBundle(ctx, c, set, title, file); err != nil {
			return err
		}
		size, err := file.Seek(0, io.SeekCurrent)
		if err == nil {
			bundle, err = certificate.VerifyBundle(file, size, trust)
		}
		return err
	})
	return bundle, err
}

func streamBundle(ctx context.Context, c *client.Client, set Epochs, title string, file io.Writer) error {
	buffered := bufio.NewWriterSize(file, 1<<20)
	bundle := certificate.NewBundleWriter(buffered)
	var index *apiv1.SignIndexResponse
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout+time.Duration(len(set))*client.IndexTimePerRoot)
		defer cancel()
		index, err = c.SignIndex(ctx, &apiv1.SignIndexRequest{Roots: set.refs(), Incident: title})
		return err
	})
	both.Go(func() error { return addEvidence(ctx, c, set, bundle) })
	if err := both.Wait(); err != nil {
		return err
	}
	if err := bundle.Close([]byte(index.Envelope)); err != nil {
		return err
	}
	return buffered.Flush()
}

// addEvidence streams each epoch's certificate, and then its rows.
func addEvidence(ctx context.Context, c *client.Client, set Epochs, bundle *certificate.BundleWriter) error {
	return inOrder(ctx, len(set), func(ctx context.Context, i int, emit func(piece[certificate.Packed]) error) error {
		err := emit(making(func() (certificate.Packed, error) {
			envelope, err := fetchEnvelope(ctx, c, set[i])
			return certificate.Pack(envelope), err
		}))
		if err != nil {
			return err
		}
		lack, err := emitLedger(ctx, c, set[i], ofRows(packRows), emit)
		if len(lack.Missing) > 0 && lack.KnownUntil == "" {
			return fmt.Errorf("%s; a bundle has all the rows that its certificates count, so leave that root out", lack)
		}
		return err
	}, func(i, place int, content certificate.Packed) error {
		if place == 0 {
			return bundle.Add(keyOf(set[i]), content)
		}
		return bundle.AddRows(content)
	})
}

func packRows(receipts []*apiv1.Receipt) (certificate.Packed, error) {
	rows, err := jsonrows.Encode(receipts)
	return certificate.Pack(rows), err
}
