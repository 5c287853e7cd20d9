package database

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// These tags are part of Pebble's stored format, in its internal/manifest/version_edit.go.
const (
	tagNextFileNumber      = 3
	tagLastSequence        = 4
	tagNewFile4            = 103
	tagCreatedBackingTable = 105
	customTagTerminate     = 1
	customTagVirtual       = 66
)

// firstTableNumber exceeds the number of every file of an empty database.
const firstTableNumber = 100

// manifestEdit is one MANIFEST record that adds tables at their source's levels and sequence numbers.
// Pebble exports no encoder for it, and ingests no table that a compaction has written, nor a part of one.
type manifestEdit struct {
	encoded []byte
	// lastNumber is zero, or the number of a table in any database, after which takeNumber continues.
	lastNumber   uint64
	lastSequence uint64
}

// addTable takes the size of the copy of table, and returns the name that its file must have.
func (e *manifestEdit) addTable(table leveledTable, fileBytes uint64) (name string) {
	fileNumber := e.takeNumber()
	e.addFile(table.Virtual, fileNumber, fileBytes)
	e.addTableOfFile(table, fileNumber, fileBytes)
	return formatTableName(fileNumber)
}

func formatTableName(fileNumber uint64) string { return fmt.Sprintf("%06d.sst", fileNumber) }

// addFile adds a file that holds one table, or with isBacking, any number of virtual ones.
func (e *manifestEdit) addFile(isBacking bool, fileNumber, fileBytes uint64) {
	if isBacking {
		e.appendFields(tagCreatedBackingTable, fileNumber, fileBytes)
	}
}

func (e *manifestEdit) addTableOfFile(table leveledTable, fileNumber, fileBytes uint64) {
	tableNumber := fileNumber
	if table.Virtual {
		tableNumber = e.takeNumber()
	}
	e.appendFields(tagNewFile4, uint64(table.level), tableNumber, min(table.Size, fileBytes))
	for _, bound := range []pebble.InternalKey{table.Smallest, table.Largest} {
		e.appendFields(uint64(bound.Size()))
		e.encoded = binary.LittleEndian.AppendUint64(append(e.encoded, bound.UserKey...), uint64(bound.Trailer))
	}
	e.appendFields(uint64(table.SmallestSeqNum), uint64(table.LargestSeqNum))
	if table.Virtual {
		e.appendFields(customTagVirtual, fileNumber)
	}
	e.appendFields(customTagTerminate)
	e.lastSequence = max(e.lastSequence, uint64(table.LargestSeqNum))
}

func (e *manifestEdit) takeNumber() uint64 {
	e.lastNumber = cmp.Or(e.lastNumber, firstTableNumber-1) + 1
	return e.lastNumber
}

func (e *manifestEdit) appendFields(fields ...uint64) {
	for _, field := range fields {
		e.encoded = binary.AppendUvarint(e.encoded, field)
	}
}

// appendTo completes the edit, and makes it the last record of the MANIFEST at the root of fs.
func (e *manifestEdit) appendTo(fs vfs.FS) error {
	e.appendFields(tagNextFileNumber, e.takeNumber(), tagLastSequence, e.lastSequence)
	description, err := pebble.Peek("", fs)
	if err != nil {
		return err
	}
	previous, err := diskio.ReadFile(fs, description.ManifestFilename)
	if err != nil {
		return err
	}
	// A record.Writer cannot continue a file, because records are aligned to its blocks.
	var output bytes.Buffer
	reader, writer := record.NewReader(bytes.NewReader(previous), 0), record.NewWriter(&output)
	for isLast := false; !isLast; {
		content := e.encoded
		next, err := reader.Next()
		if isLast = errors.Is(err, io.EOF); err == nil {
			content, err = io.ReadAll(next)
		}
		if err != nil && !isLast {
			return err
		}
		if _, err := writer.WriteRecord(content); err != nil {
			return err
		}
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return diskio.WriteFile(fs, description.ManifestFilename, output.Bytes(), vfs.WriteCategoryUnspecified)
}
