package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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

const (
	// A request may take requestTimeout, and a second more for each slowestRate bytes.
	requestTimeout = 10 * time.Second
	slowestRate    = 1 << 20
	// attempts is few, since the archive's callers try again by themselves.
	attempts = 2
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
	life   context.Context
	client minio.Core
}

// openS3 takes credentials from the environment or from AWS's credentials file. It asks no metadata service.
func openS3(ctx context.Context, location string) (archive.Store, error) {
	l, err := parseS3(location)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(l.endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(
			[]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: l.endpoint.Scheme == "https", Region: l.region, MaxRetries: attempts,
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's endpoint: %w", err)
	}
	return &bucket{l, ctx, minio.Core{Client: client}}, nil
}

func (b *bucket) patience(bytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(b.life, requestTimeout+time.Duration(bytes/slowestRate)*time.Second)
}

func (b *bucket) Put(name string, data []byte) error {
	ctx, cancel := b.patience(int64(len(data)))
	defer cancel()
	// The archive reads each object back, which a checksum of the store's would only repeat.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	_, err := b.client.Client.PutObject(
		ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return explain(name, err)
}

func (b *bucket) Get(name string, offset, length int64) ([]byte, error) {
	ctx, cancel := b.patience(length)
	defer cancel()
	var options minio.GetObjectOptions
	if length == 0 {
		return nil, nil
	} else if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, info, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, explain(name, err)
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, min(length, max(info.Size, 0))+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, length))
	return data.Bytes(), explain(name, err)
}

func (b *bucket) List(folder string) (names []string, err error) {
	const longList = 60 * slowestRate
	ctx, cancel := b.patience(longList)
	defer cancel()
	prefix := strings.TrimPrefix(path.Join(b.prefix, folder)+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, explain(folder, object.Err)
		}
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, explain(folder, ctx.Err())
}

func explain(name string, err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = archive.ErrMissing
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
