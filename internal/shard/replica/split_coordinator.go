package replica

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
)

const (
	// lostMemberTimeout is how long a split waits for a silent member that it needs for a majority.
	lostMemberTimeout = 30 * time.Second
	// A lagging member that neither applies nor flushes for stalledMemberTimeout has failed, and is not awaited.
	stalledMemberTimeout = 10 * time.Second
	// A split aborts if, after catchUpTrialDuration of slowed writes, a member needs over maxCatchUpDuration more.
	// Large writes can exceed that pace and keep the estimate constant, so it also aborts after twice that time.
	catchUpTrialDuration = 15 * time.Second
	maxCatchUpDuration   = 3 * time.Minute
)

// splitCoordinator is the leader's part in a split. It proposes the entries that package reshard decides on.
type splitCoordinator struct {
	leader *leader
	// isStarting is set from a request until its begin entry has been applied.
	isStarting bool
	deferral   cutDeferral
	pressure   float64
	reports    reshard.Coordinator
	// catchUpStarts holds, for each lagging member, since when the cutover has waited and writes have been paced for it.
	catchUpStarts map[ids.ReplicaID]time.Duration
	backlogs      map[ids.ReplicaID]*reshard.Backlog
	// mergeStart is the first tick of the merge with mergeID.
	mergeID    uint64
	mergeStart time.Duration
	// Until claimDeadline, a left parent is asking for a claim, and backlogs decide on it.
	claimDeadline time.Duration
}

// begin chooses the keys, allocates the IDs, and logs the begin entry.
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
	c.chooseKeys(request, automatic, func(splitKeys [][]byte, err error) {
		if err == nil {
			err = c.checkKeys(splitKeys)
		}
		if err != nil {
			finish(nil, err)
			return
		}
		record := reshard.NewRecord(l.mover.getYieldedShard(), splitKeys, l.shared.Host.GetClusterVersion())
		record.Cut, record.CopyBytesPerSecond = cmp.Or(request.Cut, pb.Cut_CUT_LINK), request.CopyBytesPerSecond
		record.Verify, record.Automatic = request.Verify, automatic
		record.Reversible = automatic && l.shared.Host.GetClusterVersion().Allows(ids.FeatureMerge)
		response := &pb.SplitShardResponse{Split: record, LoadShares: c.getLoadShares(splitKeys)}
		if reshard.SetLoadShares(record, response.LoadShares); response.LoadShares != nil {
			response.LeftLoadShare = &response.LoadShares[0]
		}
		response.EstimatedSeconds = split.EstimateSeconds(record, l.replica.applied.store.DiskBytes(), l.shared.Host.GetResourceSignals())
		if request.DryRun {
			finish(response, nil)
			return
		}
		c.allocateAndBegin(response, finish)
	})
}

func (c *splitCoordinator) allocateAndBegin(response *pb.SplitShardResponse, done func(*pb.SplitShardResponse, error)) {
	l, record := c.leader, response.Split
	isLimited := record.Automatic && !record.IsMerge() // Placement limits its own merges, which must not delay relief.
	l.shared.Host.AllocateSplit(l.replica.shardID, l.term, len(record.ListChildIDs()), isLimited, func(id ids.SplitID, firstChild ids.ShardID, err error) {
		l.replica.queue.Post(func() {
			if l.closed || err != nil {
				done(nil, cmp.Or(err, errNotLeader))
				return
			}
			reshard.AssignIDs(record, id, firstChild)
			record.BeginTimeMicros = int64(l.shared.Peers.ClusterTime())
			if !record.IsMerge() {
				l.mover.yieldToSplit()
			}
			c.logBegin(response, done)
		})
	})
}

func (c *splitCoordinator) checkBegin(request *pb.SplitShardRequest) error {
	l := c.leader
	applied := &l.replica.applied
	if err := cmp.Or(reshard.CheckRequest(request, l.shared.Host.GetClusterVersion()), c.checkKeys(request.ListKeys())); err != nil {
		return err
	}
	parent := l.mover.getYieldedShard()
	if err := reshard.CheckBegin(parent, applied.Split); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if c.isStarting {
		return status.Errorf(codes.FailedPrecondition, "shard %d is already starting a split", applied.Shard.Id)
	}
	liveCount := 0
	for _, member := range parent.Replicas {
		if l.shared.Peers.IsLive(member.NodeID()) {
			liveCount++
		}
	}
	if liveCount <= len(parent.Replicas)/2 {
		return status.Errorf(codes.FailedPrecondition, "only %d of shard %d's %d replicas are live",
			liveCount, parent.Id, len(parent.Replicas))
	}
	return c.checkResources(request.Cut, request.CountChildren())
}

// checkResources returns an error unless the node has the open files and the disk space for childCount children.
func (c *splitCoordinator) checkResources(cut pb.Cut, childCount int) error {
	r := c.leader.replica
	var copyBytes int64
	if cut == pb.Cut_CUT_COPY {
		copyBytes = r.applied.store.DiskBytes()
	}
	if err := cmp.Or(r.shared.Host.CheckOpenFileLimit(childCount), r.checkSplitSpace(cut, childCount, copyBytes)); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

func (c *splitCoordinator) checkKeys(splitKeys [][]byte) error {
	if err := reshard.CheckKeys(c.leader.replica.applied.Shard.Range(), splitKeys...); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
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
		case c.leader.hasDroppedControls():
			done(nil, errNotLeader)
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

func (c *splitCoordinator) setCopyRate(request *pb.SetCopyRateRequest, done func(error)) {
	l := c.leader
	if err := reshard.CheckCopyRate(l.replica.applied.Split, request, l.shared.Host.GetClusterVersion()); err != nil {
		done(err)
		return
	}
	l.submitControl(&statepb.Control{Command: &statepb.Control_SetCopyRate{SetCopyRate: request}}, nil, func(applied bool) {
		if applied {
			done(nil)
		} else {
			done(errNotLeader)
		}
	})
}

func (c *splitCoordinator) receive(sender ids.ReplicaID, progress *pb.SplitProgress) {
	l := c.leader
	c.reports.Receive(ids.SplitID(l.replica.applied.Split.GetId()), sender, progress, l.now)
}

// getProgress returns the member's recent report on the running split, or nil.
func (c *splitCoordinator) getProgress(id ids.ReplicaID) *pb.SplitProgress {
	return c.reports.GetProgress(ids.SplitID(c.leader.replica.applied.Split.Id), id, c.leader.now-responsiveTimeout)
}

func (c *splitCoordinator) tick() {
	l := c.leader
	applied := &l.replica.applied
	if !reshard.IsRunning(applied.Split) || applied.Split.HasRightParent(l.replica.shardID) {
		if c.pressure, c.catchUpStarts = 0, nil; l.now >= c.claimDeadline {
			c.backlogs = nil
		}
		c.followMerge()
		return
	}
	var ready []ids.ReplicaID
	members, catchUpStarts := c.measureLags(), make(map[ids.ReplicaID]time.Duration)
	for index, replica := range applied.Shard.Replicas {
		member := &members[index]
		if member.Progress = c.getProgress(replica.ReplicaID()); member.Progress == nil && l.followers.isResponsive(replica.ReplicaID()) {
			member.Progress = &pb.SplitProgress{} // alive, but it has not applied the begin entry
		}
		// The node's silence counts too, or each new leader would wait the whole timeout again.
		silence := max(l.now-l.followers.get(replica.ReplicaID()).lastHeard, l.shared.Peers.GetSilence(replica.NodeID()))
		member.IsLost, member.IsSlow = silence > lostMemberTimeout, l.shared.Health.IsSlow(replica.NodeID())
		member.IsLeader = replica.ReplicaID() == l.replica.id
		member.IsSlow = member.IsSlow || !member.IsLeader && l.shared.Health.HasContendedCores(replica.NodeID()) &&
			c.getRelativeCPU(replica.ReplicaID()) < c.getRelativeCPU(l.replica.id)
		member.DefersCut = member.IsLeader && applied.staging != nil && applied.staging.Progress().IsDeferred
		if member.IsCatchingUp {
			catchUpStarts[replica.ReplicaID()] = cmp.Or(c.catchUpStarts[replica.ReplicaID()], l.now)
		}
		if applied.Split.IsMerge() {
			c.applyMergeRules(member, replica.NodeID())
		}
		if member.IsReady() {
			ready = append(ready, replica.ReplicaID())
		}
	}
	decision := c.reports.Decide(members, l.now)
	c.pressure, c.catchUpStarts = decision.Pressure, nil
	if decision.HasMajority {
		c.catchUpStarts = catchUpStarts
		decision.AbortReason = c.describeSlowCatchUp()
	}
	if applied.Split.IsMerge() {
		l.replica.sendToRightParent(applied.Split)
		decision.AbortReason = cmp.Or(decision.AbortReason, c.describeMergeFailure(members))
	}
	switch {
	case len(l.controls) > 0 || !l.canPropose():
	case decision.AbortReason != "":
		c.abort(applied.Split.Id, decision.AbortReason, func(error) {})
	case decision.Commit && (!applied.Split.IsMerge() || c.hasReachedLogTime()):
		l.replica.logger.Info("proposing the cutover", "split", applied.Split.Id, "ready_count", len(ready))
		l.submitControl(reshard.NewCommit(applied.Split, c.chooseLeaders(ready)), nil, func(bool) {})
	}
}

// measureLags returns the shard's members, in order, with only the fields that describe their logs.
func (c *splitCoordinator) measureLags() (members []reshard.Member) {
	l, backlogs := c.leader, make(map[ids.ReplicaID]*reshard.Backlog)
	for _, replica := range l.replica.applied.Shard.Replicas {
		id := replica.ReplicaID()
		member := reshard.Member{Current: l.followers.canTakeOver(id), IsCatchingUp: c.isCatchingUp(replica)}
		if byteCount := c.estimateMissingBytes(replica); byteCount >= reshard.MinBacklogBytes && !member.Current {
			backlogs[id] = cmp.Or(c.backlogs[id], &reshard.Backlog{})
			member.IsReceivingBacklog = backlogs[id].Update(byteCount, l.now)
		}
		members = append(members, member)
	}
	c.backlogs = backlogs
	return members
}

// isCatchingUp is reshard.Member.IsCatchingUp. A member that has not logged the recent entries is of no use
// to the parent after a crash either, but one that is awaited stays so through a slow sync.
func (c *splitCoordinator) isCatchingUp(member *pb.Replica) bool {
	l, id := c.leader, member.ReplicaID()
	pace := &l.followers.get(id).pace
	_, isAwaited := c.catchUpStarts[id]
	return pace.MayLag() && pace.GetStallDuration() < stalledMemberTimeout && l.shared.Peers.IsLive(member.NodeID()) &&
		(isAwaited || l.followers.getProgress(id).Match >= l.followers.recentTicks[currentLagTicks].commit)
}

// estimateMissingBytes returns how much of a snapshot and of the committed log the member has yet to receive. It is zero on a silent node.
func (c *splitCoordinator) estimateMissingBytes(member *pb.Replica) int64 {
	l, id := c.leader, member.ReplicaID()
	if id == l.replica.id || l.shared.Peers.GetSilence(member.NodeID()) > responsiveTimeout && (c.backlogs[id] == nil || !l.shared.Peers.IsLive(member.NodeID())) {
		return 0
	}
	snapshot := &l.followers.get(id).snapshot
	sentBytes, totalBytes := snapshot.getProgress()
	return int64(totalBytes-sentBytes) + l.followers.estimateBytes(max(l.followers.getProgress(id).Match, snapshot.minIndex), l.group.commit)
}

// describeSlowCatchUp returns why the split must not slow writes for a lagging member any longer, or "".
func (c *splitCoordinator) describeSlowCatchUp() string {
	l := c.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		if start, isAwaited := c.catchUpStarts[member.ReplicaID()]; isAwaited && l.now-start >= catchUpTrialDuration &&
			(l.followers.get(member.ReplicaID()).pace.EstimateCatchUpSeconds() > maxCatchUpDuration.Seconds() || l.now-start > 2*maxCatchUpDuration) {
			return fmt.Sprintf("the replica on node %d needs over %v to apply its log; move it to a faster node, or split under less load",
				member.NodeId, maxCatchUpDuration)
		}
	}
	return ""
}

// chooseLeaders keeps the busiest child on this node, where the clients are
// connected, and spreads the others over the ready members that are not slow, by their available CPU.
func (c *splitCoordinator) chooseLeaders(ready []ids.ReplicaID) []ids.ReplicaID {
	l := c.leader
	isSlow := func(id ids.ReplicaID) bool { return l.shared.Health.IsProbablySlow(l.group.findNode(id)) }
	if healthy := slices.DeleteFunc(slices.Clone(ready), isSlow); len(healthy) > 0 {
		ready = healthy
	}
	first := ready[max(slices.Index(ready, l.replica.id), 0)]
	others, splitKeys := slices.DeleteFunc(ready, func(id ids.ReplicaID) bool { return id == first }), l.replica.applied.Split.ListKeys()
	if len(others) > len(splitKeys) {
		others = l.followers.excludeSlowFollowers(others)
	}
	rand.New(l.shared.Runtime).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return reshard.AssignLeaders(len(splitKeys)+1, c.getLoadShares(splitKeys), slices.Insert(others, 0, first), c.getRelativeCPU)
}

// getRelativeCPU returns the member's signals.GetCPURatio to the member with the most available cores.
func (c *splitCoordinator) getRelativeCPU(id ids.ReplicaID) float64 {
	l := c.leader
	var maxCoreCount float64
	for _, member := range l.replica.applied.Shard.Replicas {
		maxCoreCount = max(maxCoreCount, l.shared.Health.GetAvailableCoreCount(member.NodeID()))
	}
	return signals.GetCPURatio(l.shared.Health.GetAvailableCoreCount(l.group.findNode(id)), maxCoreCount)
}

// listProgress returns the members' progress, the leader's first.
func (c *splitCoordinator) listProgress() (reports []*pb.SplitProgress) {
	r := c.leader.replica
	if !reshard.IsRunning(r.applied.Split) {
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
