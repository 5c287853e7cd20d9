package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/retention"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// logHolds is what keeps a replica's log beyond its store's needs. The Raft queue owns it.
//
// Every replica holds log for the members that lag, because any may lead when they return.
type logHolds struct {
	retention.Holds
	// lagging is the leader's latest list of those members. The slice is immutable.
	lagging     []*peerpb.MemberHold
	watchWindow retention.Window
}

// newLogHolds keeps the whole log for every other member, until a leader tells which of them lag.
func newLogHolds(r *Replica) (holds logHolds) {
	first, _ := r.group.log.FirstIndex()
	for _, member := range r.applied.Shard.Replicas {
		if member.ReplicaID() != r.id {
			holds.lagging = append(holds.lagging, &peerpb.MemberHold{ReplicaId: member.ReplicaId, AfterIndex: first - 1})
		}
	}
	return holds
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
}

// ReleaseLog truncates the log as request asks, or as far as the store and the holds allow.
func (r *Replica) ReleaseLog(request retention.Request, isOverLimit bool) {
	r.post(func() {
		r.reporter.pinsLog.Store(isOverLimit && (r.applied.IsFrozen() || r.group.leaderID == 0))
		// A restart rebuilds a pending child at its cutover, whatever its store holds.
		if r.applier.isPending() {
			return
		}
		r.renewMemberHolds()
		r.renewWatchHold(request.ForcedThrough)
		r.renewArchiveHold(request.ForcedThrough)
		request.Through = min(request.Through, r.getDurableIndex())
		through, drops := r.logHolds.Release(request, r.group.log, max(r.applied.store.EstimateLiveBytes(), currentLagBytes))
		r.isLogHeld.Store(through < request.Through)
		for _, drop := range drops {
			r.reportDroppedHold(drop)
		}
		if first, _ := r.group.log.FirstIndex(); uint64(through) >= first {
			r.shared.Log.Append(nil, raftlog.Write{Shard: r.shardID, TruncateThrough: through})
		}
	})
}

// IsLogHeld reports whether a hold limited the last truncation.
func (r *Replica) IsLogHeld() bool { return r.isLogHeld.Load() }

// reportDroppedHold tells the operator. A member learns of it from the snapshot that Raft then sends, and a watch from an error.
func (r *Replica) reportDroppedHold(drop retention.Drop) {
	if drop.Reason != retention.ReasonTruncated { // The drop that allowed that truncation was reported.
		r.shared.Counters.DroppedLogHolds.Add(1)
		r.logger.Info("dropping a hold on the log", "owner", drop.Owner.Kind, "id", drop.Owner.ID, "index", drop.After, "reason", drop.Reason)
	}
}

func (r *Replica) renewMemberHolds() {
	members := r.logHolds.lagging
	if r.leader != nil {
		members = r.leader.followers.listHolds(true)
	}
	r.logHolds.RemoveKind(retention.KindMember)
	for _, member := range members {
		if id := ids.ReplicaID(member.ReplicaId); id != r.id && r.applied.Shard.FindReplica(id) != nil {
			r.logHolds.Put(retention.Hold{
				Owner: retention.Owner{Kind: retention.KindMember, ID: member.ReplicaId},
				After: ids.Index(member.AfterIndex), IsUrgent: member.FollowsSnapshot,
			})
		}
	}
}

// renewWatchHold keeps the entries of the last Config.WatchRetention. At the node's limit it gives up only the oldest, through forced.
func (r *Replica) renewWatchHold(forced ids.Index) {
	owner, lease := retention.Owner{Kind: retention.KindWatch}, r.applied.WatchLease
	if len(changefeed.ListRanges(lease, r.applied.Shard.Range())) == 0 {
		r.logHolds.Remove(owner)
		return
	}
	aged := r.logHolds.watchWindow.Advance(r.applied.Entry.Index, r.shared.Runtime.Elapsed(), r.shared.Config.WatchRetention)
	first, _ := r.group.log.FirstIndex()
	r.logHolds.Put(retention.Hold{Owner: owner, After: max(ids.Index(lease.SinceIndex), ids.Index(first-1), aged, forced)})
}

// listHolds describes the entries that the followers need.
func (f *followers) listHolds(includesCurrent bool) (holds []*peerpb.MemberHold) {
	r := f.leader.replica
	for _, member := range r.applied.Shard.Replicas {
		id := member.ReplicaID()
		if id == r.id {
			continue
		}
		snapshot, isCurrent := &f.get(id).snapshot, f.isCurrent(id) && r.shared.Peers.IsLive(member.NodeID())
		if isCurrent && !snapshot.isRunning() {
			if snapshot.minIndex = 0; !includesCurrent {
				continue
			}
		}
		hold := &peerpb.MemberHold{
			ReplicaId: member.ReplicaId, AfterIndex: uint64(max(f.getProgress(id).Match, snapshot.minIndex)), FollowsSnapshot: snapshot.minIndex != 0,
		}
		if hold.AfterIndex == 0 {
			hold = r.inheritHold(member.ReplicaId)
		}
		holds = append(holds, hold)
	}
	return holds
}

// inheritHold is for a member that has acknowledged nothing in this term. Unless the previous leader
// listed it, it needs at most the present log: it was current, or was that leader.
func (r *Replica) inheritHold(replicaID uint64) *peerpb.MemberHold {
	lagging := r.logHolds.lagging
	if position := slices.IndexFunc(lagging, func(hold *peerpb.MemberHold) bool { return hold.ReplicaId == replicaID }); position >= 0 {
		return lagging[position]
	}
	first, _ := r.group.log.FirstIndex()
	return &peerpb.MemberHold{ReplicaId: replicaID, AfterIndex: first - 1}
}
