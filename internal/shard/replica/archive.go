package replica

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/retention"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// ReadApplied passes the applied state to visit, and whether the replica can log on top of it. A closed replica does not.
func (r *Replica) ReadApplied(visit func(applied statemachine.Applied, isLeader bool)) {
	r.post(func() {
		visit(r.applied.Applied, r.leader != nil && r.leader.writes.IsStarted() && !r.applied.IsFrozen())
	})
}

// LogArchivePosition replaces the shard's position, unless the replica no longer leads, or the last such command is still unapplied.
func (r *Replica) LogArchivePosition(position *pb.ArchivePosition) {
	r.postToLeader(func(l *leader) {
		if !slices.ContainsFunc(l.controls, func(waiting control) bool { return waiting.command.GetArchivePosition() != nil }) {
			l.submitControl(&statepb.Control{Command: &statepb.Control_ArchivePosition{ArchivePosition: position}}, nil, func(bool) {})
		}
	}, func() {})
}

// renewArchiveHold keeps the entries that the archive lacks. At the node's limit it gives up only the oldest, through forced.
func (r *Replica) renewArchiveHold(forced ids.Index) {
	owner := retention.Owner{Kind: retention.KindArchive}
	if r.applied.Archive == nil {
		r.logHolds.Remove(owner)
		return
	}
	first, _ := r.group.log.FirstIndex()
	r.logHolds.Put(retention.Hold{Owner: owner, After: max(r.applied.Archive.GetCompleteIndex(r.shardID, ids.Index(first-1)), ids.Index(first-1), forced)})
}
