package kv

import (
	"encoding/binary"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// The first byte of a result of format 2 is a slot below clientSlotCount, plus these flags.
const (
	clientSlotCount = 64
	resultHasClient = clientSlotCount
	resultHasDetail = 2 * clientSlotCount
)

// resultCoder codes each result against the previous ones of its entry, whose
// fields it holds. They start as zero.
//
// After its first byte, a result has the flagged ID of a client, which takes over
// the slot with sequence 0; the difference from the slot's sequence; the distance
// from the watermark to the sequence; the difference of the deadline; and either the
// flagged detail with its length, or the difference of the version.
type resultCoder struct {
	slots    [clientSlotCount]clientSlot
	deadline ids.Timestamp
	version  ids.Version
}

type clientSlot struct {
	client   clientID
	sequence uint64
}

func (c *resultCoder) appendResult(buffer []byte, client clientID, watermark uint64, stored storedResult) []byte {
	offset, slot := len(buffer), &c.slots[client.low%clientSlotCount]
	buffer = append(buffer, byte(client.low%clientSlotCount))
	if slot.client != client {
		buffer[offset] |= resultHasClient
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, client.high), client.low)
		*slot = clientSlot{client: client}
	}
	buffer = binary.AppendVarint(buffer, int64(stored.sequence-slot.sequence))
	buffer = binary.AppendUvarint(buffer, stored.sequence-watermark)
	buffer = binary.AppendVarint(buffer, int64(stored.deadline-c.deadline))
	slot.sequence, c.deadline = stored.sequence, stored.deadline
	if len(stored.detail) > 0 {
		buffer[offset] |= resultHasDetail
		return append(binary.AppendUvarint(buffer, uint64(len(stored.detail))), stored.detail...)
	}
	buffer, c.version = binary.AppendVarint(buffer, int64(stored.version-c.version)), stored.version
	return buffer
}

func (c *resultCoder) readResult(d *decoder) (client clientID, watermark uint64, stored storedResult) {
	first := d.readBytes(1)[0]
	slot := &c.slots[first%clientSlotCount]
	if first&resultHasClient != 0 {
		*slot = clientSlot{client: clientID{d.readUint64(), d.readUint64()}}
	}
	slot.sequence += uint64(d.readVarint())
	watermark = slot.sequence - d.readUvarint()
	c.deadline += ids.Timestamp(d.readVarint())
	stored.sequence, stored.deadline = slot.sequence, c.deadline
	if first&resultHasDetail != 0 {
		stored.detail = d.readBytes(d.readUvarint())
	} else {
		c.version += ids.Version(d.readVarint())
		stored.version = c.version
	}
	return slot.client, watermark, stored
}

// addCompactResults adds results of format 2.
func (t *RetryTable) addCompactResults(compact []byte) error {
	var coder resultCoder
	var clients [MaxPrefetchCount]clientID
	var watermarks [MaxPrefetchCount]uint64
	var results [MaxPrefetchCount]storedResult
	for d := (decoder{data: compact}); len(d.data) > 0; {
		prefetch.Bytes(d.data[:min(len(d.data), MaxPrefetchCount*resultOverheadBytes)])
		count := 0
		for ; count < MaxPrefetchCount && len(d.data) > 0; count++ {
			clients[count], watermarks[count], results[count] = coder.readResult(&d)
		}
		if d.err != nil {
			return d.err
		}
		t.prefetchSessions(clients[:count])
		for index := range count {
			t.add(clients[index], watermarks[index], results[index])
		}
	}
	return nil
}
