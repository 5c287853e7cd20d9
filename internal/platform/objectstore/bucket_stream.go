package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// S3 allows maxPartCount parts, so those of a stream grow once it is long. The library's cannot.
const (
	maxPartCount               = 10_000
	minPartBytes, maxPartBytes = 16 << 20, 5 << 30
	// After fixedPartCount parts, which hold 78 GiB, each adds one partGrowthDivisor-th. That reaches over 5 TiB.
	fixedPartCount, partGrowthDivisor = 5000, 1150
	// A stream holds parallelPartCount parts in memory.
	parallelPartCount = 2
)

// getPartBytes returns the size of the part of a stream that follows partCount parts with offset bytes.
func getPartBytes(partCount int, offset int64) int {
	if partCount < fixedPartCount {
		return minPartBytes
	}
	return int(min(offset/partGrowthDivisor, maxPartBytes))
}

// putStream is a multipart upload of content of unknown length.
func (b *bucket) putStream(ctx context.Context, key string, content io.Reader, getPartBytes func(partCount int, offset int64) int) error {
	core := minio.Core{Client: b.client}
	uploadID, err := core.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	parts, err := b.putParts(ctx, key, uploadID, content, getPartBytes)
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, b.name, key, uploadID, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTimeout)
		defer cancel()
		_ = core.AbortMultipartUpload(abortContext, b.name, key, uploadID) // The bucket's lifecycle rule covers a failure.
	}
	return err
}

func (b *bucket) putParts(ctx context.Context, key, uploadID string, content io.Reader, getPartBytes func(int, int64) int) ([]minio.CompletePart, error) {
	group, ctx := errgroup.WithContext(ctx)
	buffers := make(chan []byte, parallelPartCount)
	for range parallelPartCount {
		buffers <- nil
	}
	var uploaded []*minio.CompletePart
	var readErr error
	for offset := int64(0); readErr == nil; {
		buffer, size := <-buffers, getPartBytes(len(uploaded), offset)
		if readErr = ctx.Err(); readErr != nil {
			break
		} else if cap(buffer) < size {
			buffer = make([]byte, size)
		}
		if buffer, readErr = fillBuffer(content, buffer[:size]); readErr != nil && (!errors.Is(readErr, io.EOF) || len(buffer) == 0 && offset > 0) {
			break
		}
		part := &minio.CompletePart{PartNumber: len(uploaded) + 1}
		uploaded, offset = append(uploaded, part), offset+int64(len(buffer))
		group.Go(func() error {
			defer func() { buffers <- buffer }()
			digest := md5.Sum(buffer) // Object Lock requires a checksum.
			result, err := minio.Core{Client: b.client}.PutObjectPart(ctx, b.name, key, uploadID, part.PartNumber, bytes.NewReader(buffer), int64(len(buffer)),
				minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest[:])})
			part.ETag = result.ETag
			return err
		})
	}
	if err := group.Wait(); err != nil || !errors.Is(readErr, io.EOF) {
		return nil, cmp.Or(err, readErr)
	}
	parts := make([]minio.CompletePart, len(uploaded))
	for index, part := range uploaded {
		parts[index] = *part
	}
	return parts, nil
}

// fillBuffer returns the part of buffer that it has read, and the error of content. io.ReadFull would hide whether that was io.EOF.
func fillBuffer(content io.Reader, buffer []byte) (_ []byte, err error) {
	length := 0
	for length < len(buffer) && err == nil {
		var count int
		count, err = content.Read(buffer[length:])
		length += count
	}
	return buffer[:length], err
}
