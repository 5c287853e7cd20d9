package client

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A shard keeps the results of a client ID from its watermark on. A write can wait for a lock for seconds, which the client cannot
// foresee. So once the results behind such a write are large, new writes take another ID, and a write that a lock has refused gives up its sequence.

const (
	maxHeldResultBytes = 256 << 10
	// A result below minHeldResultBytes does not count, so that the conflicts of a sale cost nothing here.
	minHeldResultBytes = 256
	// A window key has up to 1<<windowIndexBits client IDs, whose index is in the top bits.
	windowIndexBits = 4
)

// writeWindow is the state of one client ID.
type writeWindow struct {
	retry.Window
	// heldResults has the size of each large result that has finished above the watermark, and heldBytes their sum.
	heldResults map[uint64]int
	heldBytes   int
}

// selectWindow returns the first window of key that holds few results, or else the one that holds the fewest, and its offset from idLow.
func (d *dispatcher) selectWindow(key uint64) (selected *writeWindow, offset uint64) {
	for index := range uint64(1) << windowIndexBits {
		candidateOffset := key + index<<(64-windowIndexBits)
		candidate := d.windows[candidateOffset]
		if candidate == nil {
			candidate = &writeWindow{heldResults: map[uint64]int{}}
			d.windows[candidateOffset] = candidate
		}
		if selected == nil || candidate.heldBytes < selected.heldBytes {
			selected, offset = candidate, candidateOffset
		}
		if selected.heldBytes < maxHeldResultBytes {
			break
		}
	}
	return selected, offset
}

// finishSequence takes the result that the shard may keep for the call's sequence, or nil. A further attempt takes a new one.
func (c *call) finishSequence(result *pb.Response) {
	w, sequence := c.window, c.writeID.Sequence
	if w == nil {
		return
	}
	watermark := w.GetWatermark()
	c.window = nil
	w.FinishWrite(sequence)
	if sequence > watermark {
		if byteCount := pb.CountRecordBytes(result.GetRecords()) + len(result.GetCurrent().GetValue()); byteCount >= minHeldResultBytes {
			w.heldResults[sequence], w.heldBytes = byteCount, w.heldBytes+byteCount
		}
	}
	for ; w.heldBytes > 0 && watermark < w.GetWatermark(); watermark++ {
		w.heldBytes -= w.heldResults[watermark]
		delete(w.heldResults, watermark)
	}
}
