package recordsort

import (
	"encoding/binary"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// An entry is a record in a run: a header, the key and the value. These are the offsets of the header's little-endian fields.
const (
	keyLengthOffset   = 0
	valueLengthOffset = 2
	versionOffset     = 6
	expiryOffset      = 14
	entryHeaderBytes  = 22
)

func appendEntry(buffer []byte, record *pb.Record) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(record.Key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(record.Value)))
	buffer = binary.LittleEndian.AppendUint64(buffer, record.Version)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.ExpiresAtMicros))
	return append(append(buffer, record.Key...), record.Value...)
}

// getKeyEnd and getEntryEnd need only the entry's header.
func getKeyEnd(entry []byte) int {
	return entryHeaderBytes + int(binary.LittleEndian.Uint16(entry[keyLengthOffset:]))
}

func getEntryEnd(entry []byte) int {
	return getKeyEnd(entry) + int(binary.LittleEndian.Uint32(entry[valueLengthOffset:]))
}

func getEntryKey(entry []byte) []byte { return entry[entryHeaderBytes:getKeyEnd(entry)] }

// decodeEntries returns records that alias entries.
func decodeEntries(entries []byte, count int) []*pb.Record {
	storage, records := make([]pb.Record, count), make([]*pb.Record, count)
	for index := range storage {
		record, keyEnd, end := &storage[index], getKeyEnd(entries), getEntryEnd(entries)
		record.Key, record.Value = entries[entryHeaderBytes:keyEnd:keyEnd], entries[keyEnd:end:end]
		record.Version = binary.LittleEndian.Uint64(entries[versionOffset:])
		record.ExpiresAtMicros = int64(binary.LittleEndian.Uint64(entries[expiryOffset:]))
		records[index], entries = record, entries[end:]
	}
	return records
}
