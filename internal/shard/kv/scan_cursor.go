package kv

import (
	"encoding/binary"
	"hash/crc64"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
)

// maxVerificationCost bounds the rows that one request reads again for a cursor whose snapshot is lost.
const maxVerificationCost = 1_000_000

var digestTable = crc64.MakeTable(crc64.ECMA)

// recordDigest summarizes a sequence of records. It omits values, because a key's version never repeats.
type recordDigest struct {
	sum    uint64
	buffer []byte
}

func (d *recordDigest) addRecord(key []byte, version uint64) {
	d.buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(d.buffer[:0], version), uint64(len(key)))
	d.buffer = append(d.buffer, key...)
	d.sum = crc64.Update(d.sum, digestTable, d.buffer)
}

// GetSnapshotID returns the ID of the snapshot that a get or scan continues, or zero.
func GetSnapshotID(request *pb.Request) uint64 {
	if request.Kind() != pb.KindScan {
		return request.Get.GetSnapshotId()
	}
	cursor, _ := keys.DecodeCursor(request.Scan.Cursor, request.Scan.Start)
	return cursor.SnapshotID
}

// matchesCursor reports whether Source holds exactly the records that the pages before nextStart returned.
// Those pages and the later ones are then one scan of Source.
func (r *Reader) matchesCursor(cursor keys.Cursor, nextStart []byte) (bool, error) {
	var digest recordDigest
	cost := 0
	err := r.scanRecords(keys.Range{Start: cursor.Start, End: nextStart}, func(key []byte, stored record) bool {
		if stored.isPresent() {
			digest.addRecord(key, uint64(stored.version))
		}
		cost += getScanCost(key, stored)
		return cost <= maxVerificationCost
	})
	return cost <= maxVerificationCost && digest.sum == cursor.Digest, err
}

func rejectLostSnapshot(response *pb.Response, key []byte) {
	lost := partitionread.NewLostResponse(key)
	response.Outcome, response.Failure = lost.Outcome, lost.Failure
}
