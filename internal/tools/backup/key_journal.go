package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"
)

// keyJournalSuffix names the file beside a checkpoint that holds every change of a keyState.
// It is a sequence of blocks: a little-endian 32-bit length, a CRC-32, and a Pebble batch compressed with S2.
const keyJournalSuffix = ".key-journal"

const (
	journalHeaderBytes = 8
	// maxJournalBlockBytes exceeds the states of a chunk of the shortest lines.
	maxJournalBlockBytes = 8 * chunkBytes
)

var errTornBlock = errors.New("block is incomplete")

// keyJournal lets a resumed import rebuild its keyIndex. Its lock also covers the checkpoint.
type keyJournal struct {
	file      *os.File
	byteCount int64
}

func openKeyJournal(checkpointPath string) (*keyJournal, error) {
	file, err := openLockedFile(checkpointPath+keyJournalSuffix, 0)
	return &keyJournal{file: file}, err
}

func (j *keyJournal) appendBatch(batch *pebble.Batch) error {
	content := s2.Encode(nil, batch.Repr())
	block := binary.LittleEndian.AppendUint32(nil, uint32(len(content)))
	block = append(binary.LittleEndian.AppendUint32(block, crc32.ChecksumIEEE(content)), content...)
	if _, err := j.file.WriteAt(block, j.byteCount); err != nil {
		return err
	}
	j.byteCount += int64(len(block))
	return j.file.Sync()
}

// replayBatches visits each batch with its offset. Every block is synced before the next, so only
// the last can be torn; it is cut off, unless it lies within the first minByteCount bytes.
func (j *keyJournal) replayBatches(minByteCount int64, visit func(batch *pebble.Batch, offset int64) error) error {
	for input := bufio.NewReader(j.file); ; {
		batch, byteCount, err := readJournalBlock(input)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errTornBlock) {
			if j.byteCount < minByteCount {
				return fmt.Errorf("%w: %s is damaged or ends at byte %d of %d; delete the checkpoint to start over",
					ErrResumeMismatch, j.file.Name(), j.byteCount, minByteCount)
			}
			return j.file.Truncate(j.byteCount)
		} else if err != nil {
			return fmt.Errorf("read %s: %w", j.file.Name(), err)
		}
		if err := visit(batch, j.byteCount); err != nil {
			return err
		}
		j.byteCount += int64(byteCount)
	}
}

func readJournalBlock(input io.Reader) (_ *pebble.Batch, byteCount int, err error) {
	var header struct{ Size, CRC32 uint32 }
	if err := binary.Read(input, binary.LittleEndian, &header); err != nil {
		return nil, 0, err
	}
	if header.Size == 0 || header.Size > maxJournalBlockBytes {
		return nil, 0, errTornBlock
	}
	content := make([]byte, header.Size)
	if _, err := io.ReadFull(input, content); err != nil {
		return nil, 0, err
	}
	if crc32.ChecksumIEEE(content) != header.CRC32 {
		return nil, 0, errTornBlock
	}
	if content, err = s2.Decode(nil, content); err != nil {
		return nil, 0, err
	}
	batch := new(pebble.Batch)
	return batch, journalHeaderBytes + int(header.Size), batch.SetRepr(content)
}
