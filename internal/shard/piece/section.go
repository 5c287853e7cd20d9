package piece

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const prefixDigestBytes = 64 << 10

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errBlockChanged = errors.New("the block has changed since it was verified")
)

// ComputePrefixDigest returns the pb.PieceSource.PrefixDigest of file.
func ComputePrefixDigest(ctx context.Context, store objectstore.Store, file string) ([]byte, error) {
	input, err := store.Open(ctx, file, 0)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, io.LimitReader(input, prefixDigestBytes))
	return digest.Sum(nil), err
}

// Verify is Read for a caller that needs only the piece's sections. Each but the last has at least sectionBytes.
func Verify(ctx context.Context, store objectstore.Store, piece *Descriptor, sectionBytes uint64, visit func(*pb.PieceSection) error) error {
	section := &pb.PieceSection{}
	err := readFile(ctx, store, piece, func(block []byte, content *pb.LoadRequest) error {
		if section.ByteCount >= max(sectionBytes, 1) {
			finished := section
			section = &pb.PieceSection{Offset: finished.Offset + finished.ByteCount}
			if err := visit(finished); err != nil {
				return err
			}
		}
		if section.RecordCount == 0 && len(content.Records) > 0 {
			section.FirstKey = bytes.Clone(content.Records[0].Key)
		}
		section.ByteCount += uint64(len(block))
		section.RecordCount += uint64(len(content.Records))
		DescribeResults(section, content.IdempotencyResults)
		section.BlockChecksums = append(section.BlockChecksums, crc32.Checksum(block, castagnoliTable))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return visit(section)
}

// DescribeResults notes in section that one of its blocks has results.
func DescribeResults(section *pb.PieceSection, results []*pb.IdempotencyResult) {
	section.HasIdempotencyResults = section.HasIdempotencyResults || len(results) > 0
	section.HasUndoneWrites = section.HasUndoneWrites || slices.ContainsFunc(results, kv.IsUndoneWrites)
}

// ReadSection passes visit only blocks that are unchanged since Verify has described section.
func ReadSection(ctx context.Context, store objectstore.Store, file string, section *pb.PieceSection, visit BlockVisitor) error {
	source, err := store.Open(ctx, file, int64(section.Offset))
	if err != nil {
		return err
	}
	defer source.Close()
	input, offset := &errorRecorder{Reader: source}, section.Offset
	for _, expected := range section.BlockChecksums {
		block, content, err := ReadBlock(input)
		if input.err != nil {
			return fmt.Errorf("read %s: %w", file, input.err)
		}
		if err == nil && crc32.Checksum(block, castagnoliTable) != expected {
			err = errBlockChanged
		}
		if err != nil {
			return fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, file, offset, err)
		}
		if err := visit(content, len(block)); err != nil {
			return err
		}
		offset += uint64(len(block))
	}
	return nil
}
