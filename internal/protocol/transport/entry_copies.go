package transport

import (
	"bytes"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// maxFrameRatio bounds the size of a frame over that of the entries that may keep it in memory.
const maxFrameRatio = 4

// copySmallEntries detaches the entries of each message that is a small part of its frame.
// The log caches entries by their own size, and the frame's other shards may discard theirs.
func copySmallEntries(messages []*peerpb.Message) {
	frameBytes := 0
	for _, message := range messages {
		frameBytes += countEntryBytes(message)
	}
	for _, message := range messages {
		if countEntryBytes(message)*maxFrameRatio < frameBytes {
			for _, entry := range message.Replica.GetRaft().GetEntries() {
				entry.Data = bytes.Clone(entry.Data)
			}
		}
	}
}

func countEntryBytes(message *peerpb.Message) (byteCount int) {
	for _, entry := range message.Replica.GetRaft().GetEntries() {
		byteCount += len(entry.Data)
	}
	return byteCount
}
