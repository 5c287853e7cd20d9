package tableindex

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// VerifyMetadata checks a table's index, its metaindex and the blocks that this lists. It returns the sizes, with
// trailers, of the data blocks, which are adjacent from offset zero. sstable.Reader.Layout allocates 50 times as much.
func VerifyMetadata(file io.ReaderAt, fileBytes int64, hasTwoLevelIndex bool) (dataBlockSizes []uint32, err error) {
	metaindexHandle, topHandle, err := readFooter(file, fileBytes)
	if err != nil {
		return nil, err
	}
	if max(metaindexHandle.Offset, metaindexHandle.Length, topHandle.Offset, topHandle.Length) > uint64(fileBytes) {
		return nil, errInvalidFooter
	}
	cursor := cursorPool.Get().(*tableCursor)
	defer cursor.release()
	cursor.file = file
	indexHandles := []block.Handle{topHandle}
	if err = verifyMetaBlocks(&cursor.blockReader, metaindexHandle); err == nil && hasTwoLevelIndex {
		indexHandles, err = listIndexBlocks(&cursor.blockReader, topHandle)
	}
	if err != nil {
		return nil, err
	}
	const usualBlockBytes = 3 << 10
	dataBlockSizes = make([]uint32, 0, fileBytes/usualBlockBytes)
	var offset uint64
	for _, indexHandle := range indexHandles {
		readAheadBytes := min(getEndOffset(topHandle)-getEndOffset(indexHandle), maxReadAheadBytes)
		entries, err := readStoredEntries(&cursor.blockReader, indexHandle, readAheadBytes)
		for err == nil && len(entries) > 0 {
			var handle block.Handle
			if _, handle, err = entries.takeBlock(); err == nil && (handle.Offset != offset || handle.Length > uint64(fileBytes)) {
				err = fmt.Errorf("the data block of %d bytes at offset %d does not follow offset %d", handle.Length, handle.Offset, offset)
			}
			dataBlockSizes, offset = append(dataBlockSizes, uint32(handle.Length+block.TrailerLen)), getEndOffset(handle)
		}
		if err != nil {
			return nil, err
		}
	}
	return dataBlockSizes, nil
}

func verifyMetaBlocks(reader *blockReader, metaindexHandle block.Handle) error {
	metaindex, err := reader.readBlock(metaindexHandle, 0)
	if err != nil {
		return err
	}
	entries, err := rowblk.NewRawIter(bytes.Compare, bytes.Clone(metaindex))
	if err != nil {
		return err
	}
	for isValid := entries.First(); isValid && err == nil; isValid = entries.Next() {
		handle, _ := block.DecodeHandle(entries.Value())
		_, err = reader.readBlock(handle, 0)
	}
	return err
}
