package directory

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// roundInterval is the longest gap between rounds of placement. A round reads
// every node and shard, so it runs each tick only while something is happening.
const roundInterval = 2 * time.Second

// leader runs on the system shard's leader for one Raft term. It changes its
// tables first and stores the change afterwards, so nothing leaves it as a fact
// (a feed entry, or the answer to a call that changes something) until the
// store has synced.
type leader struct {
	service *Service
	store   *store
	// isLoaded is false until the store has opened.
	isLoaded  bool
	startTime time.Duration

	registry   registry
	shards     shardIndex
	splits     splitHistory
	events     eventLog
	settings   *directorypb.Settings
	answers    answerCache
	controller *placement.Controller
	// nextRoundTime is when placement runs next, unless a report is urgent.
	nextRoundTime    time.Duration
	isRoundScheduled bool
	// upgradeReadyTime is since when decideUpgrade has allowed a step, or zero.
	upgradeReadyTime time.Duration
}

func startLeader(service *Service, term ids.Term) *leader {
	store := &store{service: service, term: term}
	l := &leader{
		service:    service,
		store:      store,
		registry:   registry{store: store, deadNodeTimeout: service.options.Config.DeadNodeTimeout},
		events:     eventLog{store: store, running: map[ids.ShardID][]*runningAction{}},
		settings:   &directorypb.Settings{},
		controller: placement.NewController(),
	}
	l.splits = splitHistory{store: store, onEnd: l.recordSplitEvent}
	l.shards = shardIndex{store: store, routes: routing.NewTable(), onChange: l.recordShardEvents, onSuperseded: func(id ids.ShardID) {
		l.splits.finishRunning(id, math.MaxUint64, pb.Split_STATE_COMPLETED)
	}}
	store.open(l.load)
	return l
}

func (l *leader) load(stored *contents) {
	s := l.service
	l.startTime = s.getElapsed()
	for _, split := range stored.splits {
		l.splits.records.getOrCreate(ids.SplitID(split.Id)).split = split
	}
	for _, entry := range stored.entries {
		switch {
		case entry.Node != nil:
			l.registry.load(entry, l.startTime)
		case entry.Route != nil:
			l.shards.load(entry.Route)
		case entry.Settings != nil:
			l.settings = entry.Settings
		}
	}
	l.loadPins()
	l.events.load(stored.events)
	l.isLoaded = true
	s.options.Logger.Info("leading the directory", "term", l.store.term, "node_count", len(l.registry.members),
		"shard_count", len(l.shards.records.keys)-1)
	s.upstream.sendReport()
	s.caller.resendAll()
}

// isReady may be called on a nil leader.
func (l *leader) isReady() bool { return l != nil && l.isLoaded && !l.store.isClosed }

// handleReports applies reports, and adds the leader's instructions to reply.
func (l *leader) handleReports(reports []*directorypb.Report, reply *directorypb.Update) {
	now := l.service.getElapsed()
	for _, report := range reports {
		m := l.registry.find(ids.NodeID(report.NodeId))
		if m == nil || !l.registry.recordReport(m, report, now) {
			continue
		}
		m.earliestReportTime = l.getEarliestReportTime(report, now)
		if !m.isSynchronized {
			reply.ResendNodeIds = append(reply.ResendNodeIds, m.Id)
		}
		isUrgent := report.Node != nil || placement.IsNodeSaturated(report.Load)
		for _, status := range report.Shards {
			if !status.Split.HasRightParent(status.Route.GetShard().ShardID()) { // Its record has the indexes of another log.
				l.splits.record(status.Split)
			}
			isUrgent = l.shards.recordStatus(report, status) || placement.IsShardSaturated(status.Load) || isUrgent
		}
		if isUrgent {
			l.scheduleRound()
		}
		for _, id := range report.ResignedShardIds {
			l.shards.recordResignation(ids.NodeID(m.Id), ids.ShardID(id))
		}
	}
	reply.LeaderTime = l.readClock(now)
}

// getLeaderID returns the live node that claims to lead the shard, or zero. A
// claim lapses when its node restarts, or sends a full report that omits it.
func (l *leader) getLeaderID(record *shardRecord, now time.Duration) ids.NodeID {
	if m := l.registry.find(record.reporterID); m != nil && m.isLive(now) && m.bootID == record.bootID &&
		m.fullSequence <= record.sequence {
		return record.reporterID
	}
	return 0
}

func (l *leader) tick() {
	now := l.service.getElapsed()
	l.answers.expire(now)
	if !l.isReady() {
		return
	}
	l.advanceUpgrade(now)
	if !l.isRoundScheduled && (now >= l.nextRoundTime || l.controller.HasPressure()) {
		l.runRound()
	}
}

// scheduleRound waits for related reports, such as those of a split's other children. The
// delay grows with the cost of a round, and is about one tick for 10,000 shards.
func (l *leader) scheduleRound() {
	const minDelay, delayPerShard = 20 * time.Millisecond, 25 * time.Microsecond
	if l.nextRoundTime = 0; !l.isRoundScheduled {
		l.isRoundScheduled = true
		l.service.after(minDelay+time.Duration(len(l.shards.records.keys))*delayPerShard, func() {
			l.isRoundScheduled = false
			l.runRound()
		})
	}
}

func (l *leader) runRound() {
	now := l.service.getElapsed()
	if !l.isReady() || !l.isViewComplete(now) && !l.canRelieve(now) {
		return
	}
	l.nextRoundTime = now + roundInterval
	if l.isViewComplete(now) {
		l.dropExpiredPins()
		l.registry.publishHealth(now)
		l.recordSuspectNodes(now)
	}
	for _, action := range l.controller.Decide(now, l.buildCluster(now)) {
		l.execute(action)
	}
}

// canRelieve reports whether most nodes have reported. A leader is usually new because a node has died,
// and a backlog grows while it waits for that node's report.
func (l *leader) canRelieve(now time.Duration) bool {
	const minDelay = time.Second
	surplusCount := 0
	for _, m := range l.registry.members {
		if m.isSynchronized {
			surplusCount++
		} else if m.State != pb.Node_STATE_REMOVED {
			surplusCount--
		}
	}
	return now-l.startTime >= minDelay && surplusCount > 0
}

// removeUnusedIDs removes the nodes that earlier processes of join's sender registered and never became.
// It spares one that shows any use, as the sender may run on an old copy of its directory.
func (l *leader) removeUnusedIDs(join *directorypb.Join, now time.Duration) {
	for index, m := range l.registry.members {
		if m.joinToken != join.Token && m.State != pb.Node_STATE_REMOVED && slices.Contains(join.UnusedTokens, m.joinToken) &&
			!m.hasReported && l.describeNodes(now)[index].Load.ReplicaCount == 0 {
			l.registry.setNode(m, newNodeRecord(ids.NodeID(m.Id), m.Node, pb.Node_STATE_REMOVED))
		}
	}
}

func (l *leader) setSettings(settings *directorypb.Settings) {
	l.settings = settings
	l.store.publish(&directorypb.Entry{Settings: settings})
}

// isViewComplete reports whether every node has reported, or has had the time to.
func (l *leader) isViewComplete(now time.Duration) bool {
	return now-l.startTime >= liveTimeout || !slices.ContainsFunc(l.registry.members, func(m *member) bool {
		return !m.isSynchronized && m.State != pb.Node_STATE_REMOVED
	})
}

func (l *leader) buildCluster(now time.Duration) *placement.Cluster {
	cluster := &placement.Cluster{
		Frozen:      l.settings.AutomationFrozen,
		IsPartial:   !l.isViewComplete(now),
		Merge:       l.service.options.Config.Merge,
		Replication: l.settings.Replication,
		Nodes:       make([]placement.Node, len(l.registry.members)),
		Shards:      make([]placement.Shard, len(l.shards.records.values)),
	}
	for index, m := range l.registry.members {
		cluster.Nodes[index] = placement.Node{
			Node: m.Node, Health: l.registry.getPlacementHealth(m, now), LiveDuration: now - m.liveSince, Load: m.load,
		}
	}
	for index, record := range l.shards.records.values {
		status := record.status
		cluster.Shards[index] = placement.Shard{
			Shard:            status.Route.Shard,
			Leader:           l.getLeaderID(record, now),
			Load:             status.Load,
			Splitting:        status.Split.GetState() == pb.Split_STATE_RUNNING,
			LastSplit:        status.Split,
			StartIsAutomatic: status.StartIsAutomatic,
			Progress:         status.Replicas,
		}
	}
	return cluster
}
