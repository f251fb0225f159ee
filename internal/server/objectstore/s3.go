package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/rootfence/rootfence/internal/core/archive"
)

// s3Location is "s3://BUCKET/PREFIX?endpoint=URL&region=REGION".
type s3Location struct {
	bucket, prefix, region string
	endpoint               *url.URL
}

// parseS3 never quotes the URL, in case someone has put a secret in it.
func parseS3(location string) (*s3Location, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Fragment != "" {
		return nil, errors.New("the archive is neither a directory nor an s3:// URL; write s3://BUCKET/PREFIX")
	}
	if u.User != nil {
		return nil, errors.New("the archive's URL has credentials; " +
			"leave them out, and set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if err := s3utils.CheckValidBucketNameStrict(u.Host); err != nil {
		return nil, fmt.Errorf("the archive's URL names no bucket: %w; write s3://BUCKET/PREFIX?endpoint=URL", err)
	}
	query, err := url.ParseQuery(u.RawQuery)
	l := &s3Location{
		bucket: u.Host, prefix: strings.Trim(u.Path, "/"),
		region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	}
	endpoint := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"),
		"https://s3.amazonaws.com")
	query.Del("region")
	if query.Del("endpoint"); err != nil || len(query) > 0 {
		return nil, errors.New("the archive's URL has a parameter that is unknown; it takes only endpoint and region")
	}
	e, err := url.Parse(endpoint)
	if err != nil || e.Scheme != "http" && e.Scheme != "https" || e.Host == "" || e.User != nil ||
		strings.Trim(e.Path, "/")+e.RawQuery != "" {
		return nil, errors.New("the archive's endpoint is malformed; write https://HOST or https://HOST:PORT")
	}
	l.endpoint = e
	return l, nil
}

type bucket struct {
	*s3Location
	life        context.Context
	client      minio.Core
	credentials *credentials.Credentials
	// patience is how long a call goes on trying at a store that is busy.
	patience time.Duration
	// stall is how long a first attempt may go without a byte sent or received.
	stall time.Duration
}

// openS3 takes credentials from the environment or from AWS's credentials file. It asks no metadata service.
func openS3(ctx context.Context, location string, patience time.Duration) (archive.Store, error) {
	l, err := parseS3(location)
	if err != nil {
		return nil, err
	}
	secure := l.endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	keys := credentials.NewChainCredentials(
		[]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	client, err := minio.New(l.endpoint.Host, &minio.Options{
		Creds: keys, Secure: secure, Region: l.region, MaxRetries: 1, Transport: storeOnly{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's endpoint: %w", err)
	}
	return &bucket{l, ctx, minio.Core{Client: client}, keys, patience, 10 * time.Second}, nil
}

func (b *bucket) Put(name string, data []byte) error {
	return b.explain(name, b.put(name, data, minio.PutObjectOptions{}))
}

// Create also looks before and after its write. At a store that ignores or refuses the condition, two callers can
// then both succeed only if their calls overlap.
func (b *bucket) Create(name string, data []byte) error {
	if err := holds(b, name, data); !errors.Is(err, archive.ErrMissing) {
		return err
	}
	var ifNew minio.PutObjectOptions
	ifNew.SetMatchETagExcept("*")
	err := b.put(name, data, ifNew)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed: // By another caller, or by an attempt of this call whose answer was lost.
		err = nil
	case http.StatusNotImplemented:
		err = b.put(name, data, minio.PutObjectOptions{})
	}
	if err != nil {
		return b.explain(name, err)
	}
	return holds(b, name, data)
}

func (b *bucket) put(name string, data []byte, options minio.PutObjectOptions) error {
	// The archive reads each object back, which a checksum of the store's would only repeat.
	options.DisableMultipart, options.DisableContentSha256, options.SendContentMd5 = true, true, true
	return b.insist(func(ctx context.Context) error {
		_, err := b.client.Client.PutObject(
			ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *bucket) Get(name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if length == 0 {
		return nil, nil
	} else if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	var data *bytes.Buffer
	err := b.insist(func(ctx context.Context) error {
		body, info, header, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
		if err != nil {
			return err
		}
		defer body.Close()
		if header.Get("Content-Range") == "" { // A cache on the way may ignore the range.
			if _, err := io.Copy(io.Discard, io.LimitReader(body, offset)); err != nil {
				return err
			}
		}
		data = bytes.NewBuffer(make([]byte, 0, min(length, max(info.Size, 0))+bytes.MinRead))
		_, err = data.ReadFrom(io.LimitReader(body, length))
		return err
	})
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, b.explain(name, err)
	}
	return data.Bytes(), nil
}

func (b *bucket) List(folder string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(b.prefix, folder)+"/", "/")}
	err = b.insist(func(ctx context.Context) error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			if name := strings.Trim(strings.TrimPrefix(object.Key, options.Prefix), "/"); name != "" {
				names = append(names, name)
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, b.explain(folder, err)
	}
	slices.Sort(names)
	return names, nil
}

func (b *bucket) explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		err = archive.ErrMissing
	case answer.StatusCode == http.StatusForbidden || answer.StatusCode == http.StatusUnauthorized:
		advice := "the store refuses these credentials, which need the rights to put, get and list in the bucket"
		if keys, _ := b.credentials.GetWithContext(b.client.CredContext()); keys.AccessKeyID == "" ||
			keys.SecretAccessKey == "" {
			advice = "there are no credentials for the store; " +
				"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE"
		}
		err = fmt.Errorf("%s (%w)", advice, err)
	case isBusy(err):
		err = fmt.Errorf("the store is slow or busy, so try again later (%w)", err)
	}
	return fmt.Errorf("%s: %w", name, err)
}
