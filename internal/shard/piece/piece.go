// Package piece encodes the files in which backups and archives keep a range's records.
//
// A piece is a sequence of blocks. A block is a little-endian 32-bit length,
// then a pb.LoadRequest of that length. Record keys ascend through the whole
// piece, and the idempotency results follow the last record.
package piece

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// FileSuffix ends the name of each piece.
	FileSuffix = ".piece"

	blockHeaderBytes = 4
)

// ErrCorrupt marks a backup or an archive that fails verification.
var ErrCorrupt = errors.New("backup is corrupt")

// Descriptor describes the file that holds the keys of [Start, End) as of one log index.
type Descriptor struct {
	File    string      `json:"file"`
	Start   []byte      `json:"start"`
	End     []byte      `json:"end"`
	ShardID ids.ShardID `json:"shard_id"`
	Index   ids.Index   `json:"index"`
	// LastVersion is the shard's counter. Only a record from an unreleased intent can have a higher version, about that of its home.
	LastVersion ids.Version `json:"last_version"`
	RecordCount int         `json:"record_count"`
	ByteCount   int         `json:"byte_count"`
	SHA256      string      `json:"sha256"`
	// IsMissing marks the empty piece of a shard that did not serve.
	IsMissing bool `json:"missing,omitempty"`
	// LockedKeys ascend. Each may lack an acknowledged write of a transaction whose home did not serve.
	LockedKeys [][]byte `json:"locked_keys,omitempty"`
	// HasUnnamedLockedKeys means that any of the piece's keys may be such a key, because its node could not name them.
	HasUnnamedLockedKeys bool `json:"has_unnamed_locked_keys,omitempty"`
	// LacksIdempotencyResults is set only in the progress file, and in a manifest with a missing piece or a locked key. Any other says it with its format version.
	LacksIdempotencyResults bool `json:"lacks_idempotency_results,omitempty"`
}

// GetRange returns the piece's keys.
func (d *Descriptor) GetRange() keys.Range { return keys.Range{Start: d.Start, End: d.End} }

// Checker checks the records of one piece and sums them up, in the same way
// when it is written and when it is read.
type Checker struct {
	keyRange    keys.Range
	remaining   keys.Range // where the next key must lie
	digest      hash.Hash
	RecordCount int
	ByteCount   int
}

// NewChecker reads only the range of piece.
func NewChecker(piece *Descriptor) *Checker {
	return &Checker{keyRange: piece.GetRange(), remaining: piece.GetRange(), digest: sha256.New()}
}

// AddBlock takes the next block, and its decoded content.
func (c *Checker) AddBlock(block []byte, content *pb.LoadRequest) error {
	if err := pb.ValidateIdempotencyResults(content.IdempotencyResults); err != nil {
		return err
	}
	for _, result := range content.IdempotencyResults {
		if !c.keyRange.Contains(result.Partition) {
			return fmt.Errorf("partition %.100q is outside the piece's range", result.Partition)
		}
	}
	records := content.Records
	for index, record := range records {
		if err := pb.ValidateRecord(record.Key, record.Value); err != nil {
			return err
		}
		if !c.remaining.Contains(record.Key) || index > 0 && bytes.Compare(records[index-1].Key, record.Key) >= 0 {
			return fmt.Errorf("key %.100q is out of order or outside the piece's range", record.Key)
		}
	}
	if len(records) > 0 {
		c.remaining.Start = keys.Successor(records[len(records)-1].Key)
	}
	c.digest.Write(block)
	c.RecordCount += len(records)
	c.ByteCount += len(block)
	return nil
}

// GetDigest returns the Descriptor.SHA256 of the blocks so far.
func (c *Checker) GetDigest() string { return hex.EncodeToString(c.digest.Sum(nil)) }

// EncodeBlock is the inverse of ReadBlock.
func EncodeBlock(message *pb.LoadRequest) ([]byte, error) {
	block := make([]byte, blockHeaderBytes+message.SizeVT())
	binary.LittleEndian.PutUint32(block, uint32(len(block)-blockHeaderBytes))
	_, err := message.MarshalToSizedBufferVT(block)
	return block, err
}

// ReadBlock returns io.EOF at the end of a piece. content aliases block.
func ReadBlock(input io.Reader) (block []byte, content *pb.LoadRequest, err error) {
	var header [blockHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > rpc.MaxMessageBytes {
		return nil, nil, fmt.Errorf("block is %d bytes; the limit is %d", size, rpc.MaxMessageBytes)
	}
	block = append(header[:], make([]byte, size)...)
	if _, err := io.ReadFull(input, block[blockHeaderBytes:]); errors.Is(err, io.EOF) {
		return nil, nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, nil, err
	}
	content = &pb.LoadRequest{}
	return block, content, rpc.DecodeLoad(content, block[blockHeaderBytes:])
}

// errorRecorder tells a failure of the store from a piece that is too short.
type errorRecorder struct {
	io.Reader
	err error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// BlockVisitor receives a block's content and size.
type BlockVisitor = func(content *pb.LoadRequest, byteCount int) error

// Read passes each block to visit. Only a nil result shows that they matched the descriptor.
func Read(ctx context.Context, store objectstore.Store, piece *Descriptor, visit BlockVisitor) error {
	return readFile(ctx, store, piece, func(block []byte, content *pb.LoadRequest) error { return visit(content, len(block)) })
}

func readFile(ctx context.Context, store objectstore.Store, piece *Descriptor, visit func(block []byte, content *pb.LoadRequest) error) error {
	input, err := openFile(ctx, store, piece)
	if err != nil {
		return err
	}
	defer input.Close()
	return readBlocks(input, piece, visit)
}

func openFile(ctx context.Context, store objectstore.Store, piece *Descriptor) (io.ReadCloser, error) {
	input, err := store.Open(ctx, piece.File, 0)
	if err != nil && (errors.Is(err, fs.ErrNotExist) || !fs.ValidPath(piece.File)) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return input, err
}

// VerifyDigest is Read without decoding any block.
func VerifyDigest(ctx context.Context, store objectstore.Store, piece *Descriptor, yielder *env.Yielder) error {
	input, err := openFile(ctx, store, piece)
	if err != nil {
		return err
	}
	defer input.Close()
	checker, buffer := NewChecker(piece), make([]byte, yieldIntervalBytes)
	for err == nil {
		var count int
		count, err = input.Read(buffer)
		checker.digest.Write(buffer[:count])
		checker.ByteCount, err = checker.ByteCount+count, cmp.Or(ctx.Err(), err)
		yielder.Yield()
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("read %s: %w", piece.File, err)
	}
	return checker.compareDigest(piece)
}

func readBlocks(source io.Reader, piece *Descriptor, visit func(block []byte, content *pb.LoadRequest) error) error {
	checker, input := NewChecker(piece), &errorRecorder{Reader: source}
	for {
		block, content, err := ReadBlock(input)
		if input.err != nil {
			return fmt.Errorf("read %s: %w", piece.File, input.err)
		} else if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = checker.AddBlock(block, content)
		}
		if err != nil {
			return fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, piece.File, checker.ByteCount, err)
		}
		if err := visit(block, content); err != nil {
			return err
		}
	}
	return checker.compareDigest(piece)
}

func (c *Checker) compareDigest(piece *Descriptor) error {
	if c.GetDigest() != piece.SHA256 {
		return fmt.Errorf("%w: %s: checksum mismatch (read %d of %d bytes)", ErrCorrupt, piece.File, c.ByteCount, piece.ByteCount)
	}
	return nil
}
