package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxReopenCount bounds the consecutive requests for an object that end before their first byte.
const maxReopenCount = 10

type bucket struct {
	client *minio.Client
	// prefix is empty, or ends in a slash.
	name, prefix string
	// listedPrefix, once it is known, is prefix as the server's listings have it.
	listedPrefix atomic.Pointer[string]
	hasAnswered  atomic.Bool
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
	client, err := getClient()
	if err != nil {
		return nil, err
	}
	return &bucket{client: client, name: name, prefix: prefix}, nil
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

// wrapError takes the context of the call.
func (b *bucket) wrapError(ctx context.Context, operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: b.String() + "/" + name, Err: cmp.Or(context.Cause(ctx), err)}
}

func (b *bucket) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	reader := &objectReader{bucket: b, name: name, offset: offset}
	reader.ctx, reader.finishCall = b.startCall(ctx)
	if err := reader.requestRest(); err != nil {
		defer reader.finishCall()
		return nil, b.wrapError(reader.ctx, "open", name, err)
	}
	return reader, nil
}

// objectReader continues on another connection if one breaks or stalls.
type objectReader struct {
	bucket     *bucket
	ctx        context.Context
	finishCall func()
	name, etag string
	offset     int64
	// body has the next remainingBytes bytes. The count is negative if the server did not send it.
	body           io.ReadCloser
	remainingBytes int64
}

func (r *objectReader) requestRest() error {
	var options minio.GetObjectOptions
	if r.offset > 0 {
		_ = options.SetRange(r.offset, 0) // cannot fail
	}
	if r.etag != "" {
		_ = options.SetMatchETag(r.etag) // cannot fail
	}
	body, info, _, err := minio.Core{Client: r.bucket.client}.GetObject(r.ctx, r.bucket.name, r.bucket.prefix+r.name, options)
	if err == nil {
		r.body, r.etag, r.remainingBytes = body, info.ETag, info.Size
	}
	return err
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	for reopenCount := 0; ; reopenCount++ {
		byteCount, err := r.body.Read(buffer)
		r.offset, r.remainingBytes = r.offset+int64(byteCount), r.remainingBytes-int64(byteCount)
		switch {
		case errors.Is(err, io.EOF), r.remainingBytes == 0:
			return byteCount, io.EOF
		case err == nil, byteCount > 0: // The body repeats its error.
			return byteCount, nil
		case r.ctx.Err() == nil && reopenCount < maxReopenCount:
			r.body.Close()
			err = r.requestRest()
		}
		if err != nil {
			return 0, r.bucket.wrapError(r.ctx, "read", r.name, err)
		}
	}
}

func (r *objectReader) Close() error {
	defer r.finishCall()
	return r.body.Close()
}

func (b *bucket) Stat(ctx context.Context, name string) (Info, error) {
	ctx, finish := b.startCall(ctx)
	defer finish()
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return Info{ByteCount: info.Size, ModifiedAt: info.LastModified}, b.wrapError(ctx, "stat", name, err)
}

func (b *bucket) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	return b.putObject(ctx, name, content, byteCount, minio.PutObjectOptions{})
}

func (b *bucket) putObject(ctx context.Context, name string, content io.Reader, byteCount int64, options minio.PutObjectOptions) error {
	ctx, finish := b.startCall(ctx)
	defer finish()
	if byteCount < 0 {
		return b.wrapError(ctx, "write", name, b.putStream(ctx, b.prefix+name, content, getPartBytes))
	}
	options.PartSize, options.NumThreads = uint64(max(minPartBytes, byteCount/maxPartCount+1)), parallelPartCount
	options.SendContentMd5 = true // Object Lock requires a checksum.
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, content, byteCount, options)
	return b.wrapError(ctx, "write", name, err)
}

func (b *bucket) createObject(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	err := b.putObject(ctx, name, bytes.NewReader(data), int64(len(data)), options)
	switch response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode {
	case http.StatusPreconditionFailed, http.StatusConflict:
		return &fs.PathError{Op: "create", Path: b.String() + "/" + name, Err: fs.ErrExist}
	case http.StatusNotImplemented:
		return WriteObject(ctx, b, name, data)
	}
	return err
}

func (b *bucket) List(ctx context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		prefix, err := b.findListedPrefix(ctx)
		if err != nil {
			yield("", err)
			return
		}
		if !s3utils.IsS3ExpressBucket(b.name) {
			b.listPrefix(ctx, prefix, directory, after)(yield)
			return
		}
		// A directory bucket lists in no order, and only from the start.
		names, err := collectNames(b.listPrefix(ctx, prefix, directory, ""))
		yieldSortedNames(names, err, after, yield)
	}
}

func (b *bucket) listPrefix(ctx context.Context, prefix, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, finish := b.startCall(ctx)
		defer finish()
		options := minio.ListObjectsOptions{Prefix: prefix + directory}
		if after != "" {
			options.StartAfter = options.Prefix + after
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield("", b.wrapError(ctx, "list", directory, object.Err))
				return
			}
			// Consoles mark a directory with an object of its own name.
			if name := strings.TrimPrefix(object.Key, options.Prefix); name != "" && !yield(name, nil) {
				return
			}
		}
		if ctx.Err() != nil { // The library ends the list without an error.
			yield("", b.wrapError(ctx, "list", directory, ctx.Err()))
		}
	}
}

// findListedPrefix exists because some servers remove "//", "." and ".." from the key of an object, but not from the prefix of a listing.
// On others, the cleaned prefix is another location. So it is used only if one of its objects also exists under this prefix.
func (b *bucket) findListedPrefix(ctx context.Context) (string, error) {
	cleaned := strings.TrimLeft(path.Clean("/"+b.prefix)+"/", "/")
	if known := b.listedPrefix.Load(); known != nil {
		return *known, nil
	} else if cleaned == b.prefix {
		return cleaned, nil
	}
	for _, candidate := range []string{b.prefix, cleaned} {
		for name, err := range b.listPrefix(ctx, candidate, "", "") {
			if err == nil && strings.HasSuffix(name, "/") {
				continue
			} else if err == nil {
				_, err = b.Stat(ctx, name)
			}
			if err == nil {
				b.listedPrefix.Store(&candidate)
			}
			if !errors.Is(err, fs.ErrNotExist) {
				return candidate, err
			}
		}
	}
	return b.prefix, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	ctx, finish := b.startCall(ctx)
	defer finish()
	return b.wrapError(ctx, "delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

// deleteObjects sends 1,000 names in each request. They are in its body, where no server cleans them.
func (b *bucket) deleteObjects(ctx context.Context, names []string) error {
	prefix, err := b.findListedPrefix(ctx)
	if err != nil {
		return err
	}
	ctx, finish := b.startCall(ctx)
	defer finish()
	objects := make([]minio.ObjectInfo, len(names))
	for index, name := range names {
		objects[index].Key = prefix + name
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return b.wrapError(ctx, "delete", names[0], err)
	}
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return b.wrapError(ctx, "delete", strings.TrimPrefix(result.ObjectName, prefix), result.Err)
		}
	}
	return b.wrapError(ctx, "delete", names[0], ctx.Err())
}
