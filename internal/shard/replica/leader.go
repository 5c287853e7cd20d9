package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// quiesceTicks is how long a leader is idle before it stops its timers.
const quiesceTicks = 20

// leader is all that a replica knows only while it leads one term. It is
// discarded whole when the term ends, together with every pending evaluation.
type leader struct {
	replica *Replica
	shared  *Shared
	group   *group
	term    ids.Term
	start   time.Duration
	// now is the monotonic time of the current batch of tasks.
	now time.Duration

	holds     holdSet
	closed    bool
	idleTicks int

	// controls wait for the one control entry that may be unapplied.
	controls    []control
	controlBusy bool

	clockGate   clockGate
	writes      writePipeline
	reads       readPipeline
	followers   followers
	heartbeats  heartbeats
	catchUp     catchUpReader
	coordinator splitCoordinator
	mover       mover
	transfer    leaderTransfer
	stall       leadership.StallDetector
	load        loadMonitor
	sweeper     sweeper
	lease       leaseKeeper
	expiries    expiryLogger
}

// control is an entry that carries a command in place of effects.
type control struct {
	command *statepb.Control
	change  *raftpb.ConfChangeV2
	// done learns whether the entry was applied in this term. The state then
	// shows whether it had any effect.
	done func(applied bool)
}

func newLeader(r *Replica) *leader {
	l := &leader{replica: r, shared: r.shared, group: r.group, term: r.group.term, start: r.shared.Runtime.Elapsed()}
	l.now = l.start
	l.holds.set(holdEarlierTerms, true)
	l.clockGate.leader, l.writes.leader, l.reads.leader, l.coordinator.leader = l, l, l, l
	l.mover.leader, l.transfer.leader, l.sweeper.leader, l.catchUp.leader = l, l, l, l
	l.followers = followers{leader: l, byID: make(map[ids.ReplicaID]*follower)}
	l.load = newLoadMonitor(l)
	l.createQueues()
	l.lease, l.expiries = leaseKeeper{leader: l}, expiryLogger{leader: l, account: r.shared.Budget.ExpiryIndexes.NewAccount()}
	l.expiries.chargeIndex()
	l.heartbeats = heartbeats{leader: l, controlIndex: r.group.lastIndex}
	l.writes.versions = r.shared.Versions.NewNamespace()
	r.shared.Counters.TermsLed.Add(1)
	r.logger.Debug("leading", "term", l.term)
	r.quiescent.Store(false)
	r.election.timer.FailedCount = 0
	r.prepareTime()

	a := r.applier
	endsCutover := r.cutoverEntry.Index != 0 && r.applied.Entry == r.cutoverEntry
	if endsCutover {
		l.clockGate.cutoverPeriodEnd = l.start + cutoverPeriod
	}
	baseIndex := r.group.lastIndex
	if endsCutover && baseIndex == r.cutoverEntry.Index+1 && l.term == r.cutoverEntry.Term {
		baseIndex-- // only the appointed leader's own empty entry follows the cutover
	}
	r.runAfterApplied(baseIndex, func() {
		if endsCutover && !l.closed {
			l.recordCutoverPause()
		}
		a.queue.Post(func() {
			base := a.startEvaluation(l.writes.versions)
			base.LockPool, base.LockAccount = r.shared.Budget.Locks, l.writes.lockAccount
			base.OnExpiringRecord = l.expiries.addWrittenRecord
			hasLockWithTTL := base.Txns.HasTTL() // Its release does not pass the gate.
			r.post(func() {
				l.clockGate.hasSeenTTL = l.clockGate.hasSeenTTL || hasLockWithTTL
				l.writes.Start(l.term, base)
				l.holds.set(holdEarlierTerms, false)
			})
		})
	})
	return l
}

// recordCutoverPause records the time since the cutover, once an entry of this term has been applied.
// An appointment may be for a term that is already over, and its leader then ends no pause.
func (l *leader) recordCutoverPause() {
	r := l.replica
	pause := r.shared.Peers.ClusterTime().Sub(ids.Timestamp(r.applied.Split.EndTimeMicros))
	r.runAfterApplied(max(r.group.lastIndex, r.cutoverEntry.Index+1), func() {
		if r.applied.Entry.Term == l.term {
			r.shared.Counters.CutoverPauses.Observe(pause, 1)
		}
	})
}

func (l *leader) admit(calls []submittedCall) {
	l.now = l.shared.Runtime.Elapsed()
	diskFailure, canDelete := l.checkDiskSpace()
	l.updateAdmission()
	prefetch.Slice(calls)
	for index := range calls {
		call := &calls[index]
		l.load.countArrival(call, int(call.cost))
		switch {
		case call.write == nil:
			l.reads.admit(call)
		case diskFailure != nil && (!call.onlyDeletes || !canDelete) && !l.hasSpaceToResolve(call):
			l.reject(diskFailure, call)
		case !l.clockGate.holdWrite(call):
			l.writes.admit(call)
		}
	}
}

func (l *leader) advancePipelines() {
	l.now = l.shared.Runtime.Elapsed()
	l.writes.respondCommitted()
	if l.replica.applied.IsFrozen() {
		l.clockGate.rerouteAll()
		l.writes.rerouteUnevaluated()
	} else {
		l.clockGate.startTimeCheck()
		l.lease.advance()
		l.mover.advance()
		l.proposeControl()
		l.writes.proposeAndFetch()
		l.expiries.advance()
	}
	l.updateAdmission()
	l.reads.advanceRounds()
	l.transfer.advanceHandover()
}

// canPropose reports whether an entry proposed now would follow from all earlier ones.
func (l *leader) canPropose() bool {
	return l.holds.isEmpty()
}

// beginEntry starts the next entry. ok is false while the time is unknown.
func (l *leader) beginEntry() (ok bool) {
	now, ok := l.clockGate.readEntryTime()
	now.ExpiryMark = l.expiries.findExpiryMark()
	l.writes.BeginEntry(l.group.lastIndex+1, l.lease.getClusterVersion(), now)
	return ok
}

// propose logs the entry that beginEntry started, and returns zero if Raft dropped it.
func (l *leader) propose(command []byte, change *raftpb.ConfChangeV2) ids.Index {
	l.idleTicks, l.heartbeats.ticksSinceTraffic, l.heartbeats.isSuspended = 0, 0, false
	index, err := l.group.propose(l.writes.FinishEntry(command), change)
	if err != nil {
		l.replica.logger.Warn("discarding pending evaluations", "error", err)
		l.holds.set(holdInvalid, true)
		l.replica.post(func() {})
	}
	return index
}

// submitControl proposes command once earlier control entries have been applied.
func (l *leader) submitControl(command *statepb.Control, change *raftpb.ConfChangeV2, done func(applied bool)) {
	// An entry that replicas cannot decode would stop them all, at every start.
	encoded, _ := command.MarshalVT() // cannot fail
	command, err := statepb.DecodeControl(encoded)
	if err != nil {
		l.replica.logger.Error("refusing a command that replicas could not apply", "error", err)
		done(false)
		return
	}
	l.controls = append(l.controls, control{command, change, done})
}

// hasDroppedControls reports that the leader has closed before it proposed any pending control
// entry, as during a transfer. Its successor can then run their commands for the first time.
func (l *leader) hasDroppedControls() bool { return l.closed && !l.controlBusy }

func (l *leader) proposeControl() {
	if len(l.controls) == 0 || l.controlBusy || !l.canPropose() {
		return
	}
	next := l.controls[0]
	command, _ := next.command.MarshalVT() // cannot fail
	// A control entry needs no time, and may be what restores a quorum of clocks.
	// Due reads then wait for a later entry, which raises log time.
	if !l.beginEntry() {
		for index := range l.reads.due {
			l.reads.due[index].minIndex = l.group.lastIndex + 2
			l.writes.RequestEntry()
		}
	}
	index := l.propose(command, next.change)
	if index == 0 {
		return
	}
	l.controlBusy, l.heartbeats.controlIndex = true, index
	// The fence: nothing is evaluated for the parent after its commit entry.
	l.holds.set(holdCutover, next.command.GetSplitCommit() != nil)
	l.replica.runAfterApplied(index, func() {
		if l.closed {
			return
		}
		l.controls, l.controlBusy = l.controls[1:], false
		l.holds.set(holdCutover, l.replica.applied.IsFrozen())
		// A new learner drops Raft's messages until such an entry has confirmed its leader, and then waits to be asked.
		if next.done(true); l.replica.applied.Shard.IsMoving() {
			l.group.raft.SendHeartbeats()
		}
		for l.holds.contains(holdCutover) && len(l.controls) > 0 {
			l.controls[0].done(false)
			l.controls = l.controls[1:]
		}
	})
}

func (l *leader) tick() {
	l.now = l.shared.Runtime.Elapsed()
	l.group.raft.TickTransfer()
	l.followers.tick()
	l.catchUp.tick()
	l.clockGate.expireWrites()
	l.writes.expire()
	l.reads.expire()
	l.checkProgress()
	l.transfer.tick()
	l.coordinator.tick()
	l.followers.tickSnapshots()
	l.load.tick()
	l.replica.flowSignals.isUnavailable.Store(l.isUnavailable())
	l.idleTicks++
	if l.heartbeats.tick(); l.idleTicks >= quiesceTicks && l.heartbeats.isSuspended {
		l.load.reset()
		l.writes.Trim()
		l.replica.quiescent.Store(true)
	}
}

func (l *leader) isIdle() bool {
	applied := &l.replica.applied
	return applied.Entry.Index == l.group.lastIndex && len(l.controls) == 0 &&
		!reshard.IsRunning(applied.Split) && !applied.IsFrozen() && !applied.Shard.IsMoving() &&
		l.clockGate.isEmpty() && l.writes.isEmpty() && l.reads.isEmpty() &&
		l.transfer.GetTarget() == 0
}

func (l *leader) close() {
	l.closed = true
	l.replica.quiescent.Store(l.replica.closed)
	l.replica.election.timer.Reset()
	l.announceResignation()
	l.clockGate.rerouteAll()
	l.writes.close()
	l.reads.close()
	l.expiries.account.Close()
	l.followers.close()
	l.transfer.finish(errNotLeader)
	for _, pending := range l.controls {
		pending.done(false)
	}
}
