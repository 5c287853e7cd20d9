package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// A piece is a sequence of blocks. A block is a little-endian 32-bit length,
// then a pb.LoadRequest of that length. Record keys ascend through the whole
// piece, and the idempotency results follow the last record.
const blockHeaderBytes = 4

// pieceChecker checks the records of one piece and sums them up, in the same way
// when it is written and when it is read.
type pieceChecker struct {
	keyRange    keys.Range
	remaining   keys.Range // where the next key must lie
	digest      hash.Hash
	recordCount int
	byteCount   int
}

func newPieceChecker(piece *Piece) *pieceChecker {
	return &pieceChecker{keyRange: piece.getRange(), remaining: piece.getRange(), digest: sha256.New()}
}

func (c *pieceChecker) addBlock(block []byte, content *pb.LoadRequest) error {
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
	c.recordCount += len(records)
	c.byteCount += len(block)
	return nil
}

func (c *pieceChecker) getDigest() string { return hex.EncodeToString(c.digest.Sum(nil)) }

func encodeBlock(message *pb.LoadRequest) ([]byte, error) {
	block := make([]byte, blockHeaderBytes+message.SizeVT())
	binary.LittleEndian.PutUint32(block, uint32(len(block)-blockHeaderBytes))
	_, err := message.MarshalToSizedBufferVT(block)
	return block, err
}

// readBlock returns io.EOF at the end of a piece. content aliases block.
func readBlock(input io.Reader) (block []byte, content *pb.LoadRequest, err error) {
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
	return block, content, content.UnmarshalVTUnsafe(block[blockHeaderBytes:])
}

// readPiece passes each block's content and size to visit. Only a nil result
// shows that they matched the manifest.
func readPiece(input io.Reader, piece *Piece, visit func(content *pb.LoadRequest, byteCount int) error) error {
	checker := newPieceChecker(piece)
	for {
		block, content, err := readBlock(input)
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = checker.addBlock(block, content)
		}
		if err != nil {
			return fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, piece.File, checker.byteCount, err)
		}
		if err := visit(content, len(block)); err != nil {
			return err
		}
	}
	if checker.getDigest() != piece.SHA256 {
		return fmt.Errorf("%w: %s: checksum mismatch (read %d of %d bytes)",
			ErrCorrupt, piece.File, checker.byteCount, piece.ByteCount)
	}
	return nil
}
