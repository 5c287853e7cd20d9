package transactions

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A gateway repeats a commit through a failover only if that has a write ID. In a home other than the first partition, the ID
// is the coordinator's own, and each attempt has a new sequence. So a stored result answers only the attempt that it has ended.
// An ID that attempts shared could give one the conflict of another, although it has committed or still can.

// homeSessions makes a coordinator a client of each home's shard. The shards have separate watermarks, so one's outage fills no other's table.
type homeSessions struct {
	// baseID is the first attempt's random ID. A shard's client ID adds the shard's ID to it.
	baseID  pb.TxnAttemptID
	windows map[ids.ShardID]*retry.Window
}

// beginCommit returns the write ID of attempt's commit, which has the deadline and the doubt of callerID. finish must follow its response.
func (h *homeSessions) beginCommit(callerID *pb.WriteID, attempt *pb.TxnAttempt, shard ids.ShardID) (id *pb.WriteID, finish func()) {
	if h.windows == nil {
		h.baseID, h.windows = attempt.ID(), map[ids.ShardID]*retry.Window{}
	}
	window := h.windows[shard]
	if window == nil {
		window = &retry.Window{}
		h.windows[shard] = window
	}
	sequence := window.BeginWrite()
	id = callerID.CloneVT()
	id.ClientHigh, id.ClientLow, id.Sequence, id.Watermark = h.baseID.High, h.baseID.Low+uint64(shard), sequence, window.GetWatermark()
	return id, func() { window.FinishWrite(sequence) }
}
