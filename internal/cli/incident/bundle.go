package incident

import (
	"bufio"
	"bytes"
	"cmp"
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
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
)

// WriteBundle writes the certificates of final epochs, their ledger rows and a signed index.
func WriteBundle(
	ctx context.Context, c *client.Client, trust *certificate.Trust, set Epochs, title, path string,
) (*certificate.Bundle, error) {
	if err := set.CheckCut(); err != nil {
		return nil, err
	}
	if pending := set.Where(IsPending); len(pending) > 0 {
		return nil, fmt.Errorf("a bundle of a list holds only final certificates, and some are pending (%s); "+
			"`rootfence revocation` names what they wait for", pending.Some())
	}
	return writeVerified(trust, path, func(bundle *certificate.BundleWriter) (index []byte, _ error) {
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() (err error) {
			index, err = signIndex(ctx, c, &apiv1.SignIndexRequest{Roots: set.refs(), Incident: title})
			return err
		})
		both.Go(func() error { return addEvidence(ctx, c, set, bundle) })
		err := both.Wait()
		return index, err
	})
}

// WriteWholeBundle is WriteBundle for an incident or a period, whose epochs the authority lists.
func WriteWholeBundle(
	ctx context.Context, c *client.Client, trust *certificate.Trust, request *apiv1.SignIndexRequest, path string,
) (*certificate.Bundle, error) {
	envelope, err := signIndex(ctx, c, request)
	if err != nil {
		return nil, err
	}
	index, err := certificate.VerifyIndex(envelope, trust)
	if err != nil {
		return nil, err
	}
	set := make(Epochs, len(index.Certificates))
	for i, entry := range index.Certificates {
		set[i] = &apiv1.Revocation{Root: entry.Root, Epoch: entry.Epoch}
	}
	return writeVerified(trust, path, func(bundle *certificate.BundleWriter) ([]byte, error) {
		return envelope, addEvidence(ctx, c, set, bundle)
	})
}

// signIndex gives an attempt as long as its epochs may need, and begins none once CallTimeout has passed.
func signIndex(ctx context.Context, c *client.Client, request *apiv1.SignIndexRequest) ([]byte, error) {
	once := client.Options{Once: true, Timeout: CallTimeout + client.IndexTime(request)}
	for began, failures := time.Now(), 1; ; failures++ {
		signed, err := c.SignIndexWith(ctx, request, once)
		if !IsPassing(err) || time.Since(began) > CallTimeout || !backoff.Wait(ctx, failures) {
			return []byte(signed.GetEnvelope()), err
		}
	}
}

// writeVerified makes the file appear only once it has been verified, as an auditor would verify it.
func writeVerified(
	trust *certificate.Trust, path string, fill func(*certificate.BundleWriter) (index []byte, _ error),
) (verified *certificate.Bundle, err error) {
	err = atomicfile.Fill(path, 0o600, func(file *os.File) error {
		buffered := bufio.NewWriterSize(file, 1<<20)
		bundle := certificate.NewBundleWriter(buffered)
		index, err := fill(bundle)
		if err != nil {
			return err
		}
		if err := cmp.Or(bundle.Close(index), buffered.Flush()); err != nil {
			return err
		}
		if verified, err = verifyWritten(file, trust); err != nil || verified.PartlyChecked() == 0 {
			return err
		}
		// Only rows of version 1 lead here, so this second pass is rare.
		var stripped bytes.Buffer
		if err := verified.WriteStripped(&stripped); err != nil {
			return err
		}
		_, err = file.WriteAt(stripped.Bytes(), 0)
		if err := cmp.Or(err, file.Truncate(int64(stripped.Len()))); err != nil {
			return err
		}
		verified, err = verifyWritten(file, trust)
		return err
	})
	return verified, err
}

func verifyWritten(file *os.File, trust *certificate.Trust) (*certificate.Bundle, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return certificate.VerifyBundle(file, size, trust)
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
