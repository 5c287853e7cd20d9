package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// A stream holds parallelPartCount parts in memory. S3 allows 10,000 parts, and so objects of 156 GiB.
const (
	partBytes         = 16 << 20
	parallelPartCount = 2
)

type bucket struct {
	client *minio.Client
	// prefix is empty, or ends in a slash.
	name, prefix string
}

// openBucket takes what follows "s3://". An error quotes no part of it that may be a secret.
func openBucket(path string) (Store, error) {
	if strings.ContainsAny(path, "@?") {
		return nil, fmt.Errorf("%w: an S3 URL takes no credentials or options; "+
			"set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL", ErrInvalidLocation)
	}
	name, prefix, _ := strings.Cut(path, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidLocation, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%w: AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]", ErrInvalidLocation)
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if os.Getenv("AWS_EC2_METADATA_DISABLED") != "true" {
		providers = append(providers, &credentials.IAM{})
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("%w: AWS_ENDPOINT_URL: %w", ErrInvalidLocation, err)
	}
	return &bucket{client: client, name: name, prefix: prefix}, nil
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b *bucket) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: b.String() + "/" + name, Err: err}
}

func (b *bucket) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		_ = options.SetRange(offset, 0) // cannot fail
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
	return body, b.wrapError("open", name, err)
}

func (b *bucket) Stat(ctx context.Context, name string) (Info, error) {
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return Info{ByteCount: info.Size, ModifiedAt: info.LastModified}, b.wrapError("stat", name, err)
}

func (b *bucket) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, content, byteCount, minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: parallelPartCount, ConcurrentStreamParts: byteCount < 0,
	})
	return b.wrapError("write", name, err)
}

func (b *bucket) List(ctx context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + directory}
		if after != "" {
			options.StartAfter = options.Prefix + after
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield("", b.wrapError("list", directory, object.Err))
				return
			}
			// Consoles mark a directory with an object of its own name.
			if name := strings.TrimPrefix(object.Key, options.Prefix); name != "" && !yield(name, nil) {
				return
			}
		}
		if ctx.Err() != nil { // The library ends the list without an error.
			yield("", ctx.Err())
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.wrapError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
