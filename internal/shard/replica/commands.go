package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// errNotLeader asks the caller to send its request to the shard's current leader.
var errNotLeader = status.Error(codes.Unavailable, "no leader of the shard is reachable")

// ExecuteCommand runs an administrative command. The result's code is
// Unavailable if the caller should send it to the shard's current leader.
func (r *Replica) ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	result := &peerpb.CommandResult{}
	finish := func(err error) {
		result.Code, result.Message = uint32(status.Code(err)), status.Convert(err).Message()
		if result.Status = r.buildStatus(); result.Status == nil {
			result.Status = &pb.ShardStatus{Route: r.View().Route()}
		}
		done(result)
	}
	r.postToLeader(func(l *leader) {
		// Until it has an evaluator, a leader's applied state may be far behind its log.
		if !l.writes.IsStarted() || r.isProvisional() {
			finish(errNotLeader)
			return
		}
		switch action := command.Action.(type) {
		case *peerpb.Command_GetStatus:
			finish(nil)
		case *peerpb.Command_Split:
			l.coordinator.begin(action.Split, false, func(response *pb.SplitShardResponse, err error) {
				result.Split = response
				finish(err)
			})
		case *peerpb.Command_Merge:
			l.coordinator.beginMerge(action.Merge, func(response *pb.SplitShardResponse, err error) {
				result.Split = response
				finish(err)
			})
		case *peerpb.Command_KeepStart:
			l.coordinator.keepStart(finish)
		case *peerpb.Command_AbortSplitId:
			l.coordinator.abort(action.AbortSplitId, "aborted by an operator", finish)
		case *peerpb.Command_SetCopyRate:
			l.coordinator.setCopyRate(action.SetCopyRate, finish)
		case *peerpb.Command_AutomaticSplitPartCount:
			l.load.startSplit(action.AutomaticSplitPartCount, finish)
		case *peerpb.Command_Move:
			l.mover.start(action.Move, finish)
		case *peerpb.Command_TransferLeaderNodeId:
			l.transfer.start(ids.NodeID(action.TransferLeaderNodeId), finish)
		case *peerpb.Command_ChecksumId:
			l.submitControl(&statepb.Control{Command: &statepb.Control_ChecksumId{ChecksumId: action.ChecksumId}}, nil, func(applied bool) {
				switch {
				case applied:
					finish(nil)
				case l.hasDroppedControls():
					finish(errNotLeader)
				default:
					// A retry could log the ID twice, and replicas would answer for different indexes.
					finish(status.Error(codes.Aborted, "leadership changed during the checksum; run it again"))
				}
			})
		default:
			finish(status.Error(codes.Unimplemented, "unknown shard command"))
		}
	}, func() { finish(errNotLeader) })
}

// buildStatus returns the shard's status, or nil unless the replica leads it.
func (r *Replica) buildStatus() *pb.ShardStatus {
	l := r.leader
	if l == nil || r.applied.IsFrozen() || r.isProvisional() {
		return nil
	}
	load := &pb.ShardLoad{Unmeasured: l.load.window.arrivalCount > 0}
	if l.load.load != nil {
		load = l.load.load.CloneVT()
	}
	load.DiskBytes = uint64(r.applied.store.DiskBytes())
	return &pb.ShardStatus{
		Route:               &pb.Route{Shard: r.applied.Shard, LeaderNodeId: uint64(r.shared.NodeID), Term: uint64(l.term)},
		Load:                load,
		AppliedIndex:        uint64(r.applied.Entry.Index),
		Replicas:            l.followers.listStatuses(),
		Split:               r.applied.Split,
		SplitProgress:       l.coordinator.listProgress(),
		SplitDeclinedReason: l.load.declinedReason,
		MoveFailureReason:   l.mover.failureReason,
		UnavailableReason:   l.getStallDescription(),
		StartIsAutomatic:    r.applied.StartIsAutomatic,
		Moving:              r.applied.Shard.IsMoving(),
	}
}

func (r *Replica) publishStatus() { r.status.Store(r.buildStatus()) }
