package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/split"
)

// lostMemberTimeout is how long a split waits for a silent member that it needs for a majority.
const lostMemberTimeout = 30 * time.Second

// splitCoordinator is the leader's part in a split. It keeps nothing that a new
// leader needs: the split is in the log, and the members report again.
type splitCoordinator struct {
	leader *leader
	// isStarting is set from a request until its begin entry has been applied.
	isStarting bool
	pressure   float64

	splitID       uint64
	reports       map[ids.ReplicaID]splitReport
	start         time.Duration
	majoritySince time.Duration
}

type splitReport struct {
	*pb.SplitProgress
	time time.Duration
}

// begin chooses the key, allocates the IDs, and logs the begin entry.
func (c *splitCoordinator) begin(request *pb.SplitShardRequest, automatic bool, done func(*pb.SplitShardResponse, error)) {
	l := c.leader
	if err := c.checkBegin(request); err != nil {
		done(nil, err)
		return
	}
	c.isStarting = true
	finish := func(response *pb.SplitShardResponse, err error) {
		c.isStarting = false
		done(response, err)
	}
	c.chooseKey(request.Key, automatic, func(key []byte, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		response := &pb.SplitShardResponse{Split: c.describeSplit(request, key, automatic)}
		if share, ok := l.load.sampler.GetLeftShare(key); ok {
			response.LeftLoadShare = &share
		}
		if request.DryRun {
			finish(response, nil)
			return
		}
		l.shared.Host.AllocateSplit(l.replica.shardID, automatic, func(id ids.SplitID, left, right ids.ShardID, err error) {
			l.replica.queue.Post(func() {
				if l.closed || err != nil {
					finish(nil, cmp.Or(err, errNotLeader))
					return
				}
				response.Split.Id, response.Split.LeftId, response.Split.RightId = uint64(id), uint64(left), uint64(right)
				c.logBegin(response, finish)
			})
		})
	})
}

func (c *splitCoordinator) checkBegin(request *pb.SplitShardRequest) error {
	l := c.leader
	applied := &l.replica.applied
	if len(request.Key) > 0 {
		if err := split.CheckKey(applied.Shard.Range(), request.Key); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
	}
	if err := split.CheckBegin(applied.Shard, applied.Split); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if c.isStarting {
		return status.Errorf(codes.FailedPrecondition, "shard %d is already starting a split", applied.Shard.Id)
	}
	liveCount := 0
	for _, member := range applied.Shard.Replicas {
		if l.shared.Peers.IsLive(member.NodeID()) {
			liveCount++
		}
	}
	if liveCount <= len(applied.Shard.Replicas)/2 {
		return status.Errorf(codes.FailedPrecondition, "only %d of shard %d's %d replicas are live",
			liveCount, applied.Shard.Id, len(applied.Shard.Replicas))
	}
	const childCount = 2
	if err := l.shared.Host.CheckOpenFileLimit(childCount); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	needed := l.shared.Config.DiskReserveBytes
	if request.Cut == pb.Cut_CUT_COPY {
		needed += applied.store.DiskBytes()
	}
	if free := l.shared.Host.GetResourceSignals().DiskFreeBytes; free < needed {
		return status.Errorf(codes.FailedPrecondition, "the split needs %d bytes of disk, and node %d has %d",
			needed, l.shared.NodeID, free)
	}
	return nil
}

// chooseKey runs done on the Raft queue.
func (c *splitCoordinator) chooseKey(given []byte, automatic bool, done func([]byte, error)) {
	if len(given) > 0 {
		done(given, nil)
		return
	}
	l := c.leader
	applied := l.replica.applied
	key, err := l.load.sampler.ChooseKey()
	if err == nil && automatic {
		err = l.load.sampler.CheckStable(key)
	}
	if isOversized := applied.store.DiskBytes() > l.shared.Config.AutoSplitBytes; !isOversized && !errors.Is(err, split.ErrIdle) {
		if err != nil {
			err = status.Error(codes.FailedPrecondition, err.Error())
		}
		done(key, err)
		return
	}
	l.shared.Runtime.Go(func() {
		middle, err := applied.store.MiddleKey()
		key := keys.Partition(middle)
		if err == nil && split.CheckKey(applied.Shard.Range(), key) != nil {
			err = status.Errorf(codes.FailedPrecondition, "shard %d has too little load and data to choose a split key; give one",
				applied.Shard.Id)
		}
		l.replica.queue.Post(func() { done(key, err) })
	})
}

func (c *splitCoordinator) describeSplit(request *pb.SplitShardRequest, key []byte, automatic bool) *pb.Split {
	shard := c.leader.replica.applied.Shard
	record := &pb.Split{
		ParentId: shard.Id, ParentGeneration: shard.Generation, Key: slices.Clone(key), Cut: cmp.Or(request.Cut, pb.Cut_CUT_LINK),
		Verify: request.Verify, Automatic: automatic, CopyBytesPerSecond: request.CopyBytesPerSecond,
	}
	for _, member := range shard.Replicas {
		record.NodeIds = append(record.NodeIds, member.NodeId)
	}
	return record
}

func (c *splitCoordinator) logBegin(response *pb.SplitShardResponse, done func(*pb.SplitShardResponse, error)) {
	r := c.leader.replica
	begin := response.Split
	c.leader.submitControl(&statepb.Control{Command: &statepb.Control_SplitBegin{SplitBegin: begin}}, nil, func(applied bool) {
		switch {
		case r.applied.Split.GetId() == begin.Id:
			response.Split = r.applied.Split
			done(response, nil)
		case applied:
			done(nil, status.Errorf(codes.FailedPrecondition, "shard %d changed while the split was starting", r.shardID))
		default:
			done(nil, status.Errorf(codes.Aborted, "leadership changed; split %d may or may not have begun", begin.Id))
		}
	})
}

// abort logs an abort entry, which has no effect if a commit entry precedes it.
func (c *splitCoordinator) abort(id uint64, reason string, done func(error)) {
	r := c.leader.replica
	abort := &statepb.SplitAbort{SplitId: id, Reason: reason}
	c.leader.submitControl(&statepb.Control{Command: &statepb.Control_SplitAbort{SplitAbort: abort}}, nil, func(applied bool) {
		switch record := r.applied.Split; {
		case record.GetId() == id && record.State == pb.Split_STATE_ABORTED:
			done(nil)
		case record.GetId() == id && record.State == pb.Split_STATE_COMPLETED:
			done(status.Errorf(codes.FailedPrecondition, "split %d has already cut over", id))
		case applied:
			done(status.Errorf(codes.FailedPrecondition, "split %d is not running on shard %d", id, r.shardID))
		default:
			done(errNotLeader)
		}
	})
}

func (c *splitCoordinator) receive(sender ids.ReplicaID, progress *pb.SplitProgress) {
	l := c.leader
	if id := l.replica.applied.Split.Id; id != c.splitID {
		c.splitID, c.reports, c.start, c.majoritySince = id, make(map[ids.ReplicaID]splitReport), l.now, 0
	}
	c.reports[sender] = splitReport{progress, l.now}
}

// getProgress returns the member's recent report on the running split, or nil.
func (c *splitCoordinator) getProgress(id ids.ReplicaID) *pb.SplitProgress {
	report := c.reports[id]
	if c.splitID != c.leader.replica.applied.Split.Id || c.leader.now-report.time > responsiveTimeout {
		return nil
	}
	return report.SplitProgress
}

func (c *splitCoordinator) tick() {
	l := c.leader
	applied := &l.replica.applied
	if !split.IsRunning(applied.Split) {
		c.pressure = 0
		return
	}
	var members []split.Member
	var ready []ids.ReplicaID
	for _, replica := range applied.Shard.Replicas {
		member := split.Member{Progress: c.getProgress(replica.ReplicaID()), Current: l.followers.isCurrent(replica.ReplicaID())}
		if member.Progress == nil && l.followers.isResponsive(replica.ReplicaID()) {
			member.Progress = &pb.SplitProgress{} // alive, but it has not applied the begin entry
		}
		// The node's silence counts too, or each new leader would wait the whole timeout again.
		silence := max(l.now-l.followers.get(replica.ReplicaID()).lastHeard, l.shared.Peers.GetSilence(replica.NodeID()))
		member.IsLost = silence > lostMemberTimeout
		if members = append(members, member); member.IsReady() {
			ready = append(ready, replica.ReplicaID())
		}
	}
	if c.majoritySince == 0 {
		c.majoritySince = l.now
	}
	decision := split.Decide(members, l.now-c.start, l.now-c.majoritySince)
	if c.pressure = decision.Pressure; !decision.HasMajority {
		c.majoritySince = 0
	}
	switch {
	case len(l.controls) > 0 || !l.canPropose():
	case decision.AbortReason != "":
		c.abort(applied.Split.Id, decision.AbortReason, func(error) {})
	case decision.Commit:
		l.replica.logger.Info("proposing the cutover", "split", applied.Split.Id, "ready_count", len(ready))
		l.submitControl(&statepb.Control{Command: &statepb.Control_SplitCommit{SplitCommit: c.chooseLeaders(ready)}},
			nil, func(bool) {})
	}
}

// chooseLeaders keeps the busier child on this node, where the clients are
// connected, and gives the other to a different ready member that is not slow.
func (c *splitCoordinator) chooseLeaders(ready []ids.ReplicaID) *statepb.SplitCommit {
	l := c.leader
	record := l.replica.applied.Split
	first := ready[0]
	if slices.Contains(ready, l.replica.id) {
		first = l.replica.id
	}
	second := first
	others := slices.DeleteFunc(ready, func(id ids.ReplicaID) bool { return id == first })
	if others = l.followers.excludeSlowFollowers(others); len(others) > 0 {
		second = others[l.shared.Runtime.Uint64()%uint64(len(others))]
	}
	if share, ok := l.load.sampler.GetLeftShare(record.Key); ok && share < 0.5 {
		first, second = second, first
	}
	return &statepb.SplitCommit{SplitId: record.Id, LeftLeaderReplicaId: uint64(first), RightLeaderReplicaId: uint64(second)}
}

// describe returns the members' progress, the leader's first.
func (c *splitCoordinator) describe() (reports []*pb.SplitProgress) {
	r := c.leader.replica
	if !split.IsRunning(r.applied.Split) {
		return nil
	}
	for _, member := range r.applied.Shard.Replicas {
		if progress := c.getProgress(member.ReplicaID()); progress != nil && member.ReplicaID() == r.id {
			reports = slices.Insert(reports, 0, progress)
		} else if progress != nil {
			reports = append(reports, progress)
		}
	}
	return reports
}
