package piece

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// BlockBytes is the size after which a block ends.
	BlockBytes         = 1 << 20
	yieldIntervalBytes = 64 << 10
	// The numbers of pb.LoadRequest's fields.
	recordsField, resultsField protowire.Number = 1, 10
)

// ScanError is an error of a shard's store, as opposed to one of the object store.
type ScanError struct{ error }

func (e ScanError) Unwrap() error { return e.error }

// Writer writes pieces from a snapshot of a local shard.
type Writer struct {
	Store  objectstore.Store
	Reader *kv.ShardReader
	// MaxBytes, if set, ends a piece with the partition whose records take it to that size.
	MaxBytes int
	Yielder  *env.Yielder
	// ReportProgress, if set, receives the piece's counts after each block.
	ReportProgress func(recordCount, byteCount int)
}

// WritePiece writes the keys from start, a partition boundary, to the object name.
func (w *Writer) WritePiece(ctx context.Context, name string, start []byte) (Descriptor, error) {
	reader, digest := w.Reader, sha256.New()
	written := Descriptor{
		File: name, Start: start, End: reader.Shard.End, ShardID: reader.Shard.ShardID(), Index: reader.Index, LastVersion: reader.LastVersion,
		LacksIdempotencyResults: reader.LacksIdempotencyResults(),
	}
	err := objectstore.StreamObject(ctx, w.Store, name, func(output io.Writer) error {
		return (&blockEncoder{Writer: w, piece: &written, output: io.MultiWriter(output, digest)}).encodeShard()
	})
	written.SHA256 = hex.EncodeToString(digest.Sum(nil))
	return written, err
}

// blockEncoder encodes rows where the store has them, so a piece allocates only its one block.
type blockEncoder struct {
	*Writer
	piece  *Descriptor
	output io.Writer
	block  []byte
	err    error
}

func (e *blockEncoder) encodeShard() error {
	e.block = make([]byte, blockHeaderBytes)
	var lastPartition []byte
	scanErr := e.Reader.ScanInPlace(e.piece.Start, func(record *pb.Record) bool {
		if e.MaxBytes > 0 && e.piece.ByteCount+len(e.block) >= e.MaxBytes {
			if partition := keys.Partition(record.Key); lastPartition == nil {
				lastPartition = bytes.Clone(partition)
			} else if !bytes.Equal(partition, lastPartition) {
				e.piece.End = bytes.Clone(partition)
				return false
			}
		}
		e.piece.RecordCount++
		return e.appendField(recordsField, record)
	})
	if scanErr == nil && e.err == nil {
		scanErr = e.Reader.ScanIdempotencyResults(e.piece.Start, func(result *pb.IdempotencyResult) bool {
			return e.piece.GetRange().Contains(result.Partition) && e.appendField(resultsField, result)
		})
	}
	if scanErr != nil {
		return ScanError{scanErr}
	}
	if e.err == nil && len(e.block) > blockHeaderBytes {
		e.writeBlock()
	}
	return e.err
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (e *blockEncoder) appendField(number protowire.Number, value message) (more bool) {
	size, previousLength := value.SizeVT(), len(e.block)
	e.block = protowire.AppendVarint(protowire.AppendTag(e.block, number, protowire.BytesType), uint64(size))
	e.block = slices.Grow(e.block, size)[:len(e.block)+size]
	_, _ = value.MarshalToSizedBufferVT(e.block) // cannot fail
	if len(e.block)/yieldIntervalBytes != previousLength/yieldIntervalBytes {
		e.Yielder.Yield()
	}
	if len(e.block) >= BlockBytes {
		e.writeBlock()
	}
	return e.err == nil
}

func (e *blockEncoder) writeBlock() {
	binary.LittleEndian.PutUint32(e.block, uint32(len(e.block)-blockHeaderBytes))
	_, err := e.output.Write(e.block)
	e.piece.ByteCount += len(e.block)
	e.block, e.err = e.block[:blockHeaderBytes], cmp.Or(e.err, err)
	if e.ReportProgress != nil {
		e.ReportProgress(e.piece.RecordCount, e.piece.ByteCount)
	}
}
