package piece

import (
	"bytes"
	"sort"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// maxLoadBytes holds a whole block, unless its records are tiny or its last is large.
const maxLoadBytes, maxRecordOverheadBytes = 3 * BlockBytes / 2, 32

// SelectNextLoad returns the records of a block with which a restore advances the mark that has start and
// lastKey, or none at the block's end. It changes them: they get new versions, and a backup
// of format version 1 may hold a later expiry than a load accepts.
func SelectNextLoad(records []*pb.Record, start, lastKey []byte) []*pb.Record {
	records = records[sort.Search(len(records), func(index int) bool {
		return bytes.Compare(records[index].Key, start) >= 0 && bytes.Compare(records[index].Key, lastKey) > 0
	}):]
	byteCount := 0
	for index, record := range records {
		if byteCount += len(record.Key) + len(record.Value) + maxRecordOverheadBytes; byteCount > maxLoadBytes && index > 0 {
			return records[:index]
		}
		// An earlier load of the record may still be running.
		if record.Version != 0 || record.ExpiresAtMicros > pb.MaxExpiryMicros {
			record.Version, record.ExpiresAtMicros = 0, min(record.ExpiresAtMicros, pb.MaxExpiryMicros)
		}
	}
	return records
}
