package transactions

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A gateway repeats a commit through a failover only if that has a write ID. In a home other than the first partition, the ID
// is the coordinator's own, and each attempt has a new sequence. So a stored result answers only the attempt that it has ended.
// An ID that attempts shared could give one the conflict of another, although it has committed or still can.

// homeSessions makes a coordinator a client of each home's shard. The shards have separate watermarks, so one's outage fills no other's table.
type homeSessions struct {
	// baseID is an attempt's random ID. A shard's client ID adds the shard's ID to it.
	baseID  pb.TxnAttemptID
	windows map[ids.ShardID]*retry.Window
}

// A process that resumes from a snapshot of its memory counts its commits again. So the last
// attemptTagBits of a sequence identify the attempt and its caller, and no other's result answers it.
const attemptTagBits = 24

// beginCommit returns the write ID of attempt's commit, which has the deadline and the doubt of callerID. finish must get its response.
func (h *homeSessions) beginCommit(callerID *pb.WriteID, attempt *pb.TxnAttempt, shard ids.ShardID) (id *pb.WriteID, finish func(*pb.Response)) {
	if h.windows == nil {
		h.baseID, h.windows = attempt.ID(), map[ids.ShardID]*retry.Window{}
	}
	window := h.windows[shard]
	if window == nil {
		window = &retry.Window{}
		h.windows[shard] = window
	}
	number := window.BeginWrite()
	id = callerID.CloneVT()
	id.ClientHigh, id.ClientLow = h.baseID.High, h.baseID.Low+uint64(shard)
	id.Sequence, id.Watermark = number<<attemptTagBits|computeAttemptTag(callerID, attempt), window.GetWatermark()<<attemptTagBits
	return id, func(response *pb.Response) {
		window.FinishWrite(number)
		// The home may hold the watermark of the process that continued from the snapshot before.
		if response.Outcome == pb.Outcome_OUTCOME_UNKNOWN && isFinalFailure(response) && !response.Failure.ConflictValueLost && h.windows[shard] == window {
			h.windows = nil
		}
	}
}

func computeAttemptTag(callerID *pb.WriteID, attempt *pb.TxnAttempt) uint64 {
	var data [5 * 8]byte
	for index, number := range [...]uint64{callerID.ClientHigh, callerID.ClientLow, callerID.Sequence, attempt.IdLow, uint64(attempt.DeadlineMicros)} {
		binary.LittleEndian.PutUint64(data[8*index:], number)
	}
	return xxhash.Sum64(data[:]) >> (64 - attemptTagBits)
}
