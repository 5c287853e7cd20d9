// Package election decides when a replica that does not lead campaigns.
//
// Raft would draw the timeout from a global random source, so its followers
// are never ticked. That keeps a simulation repeatable, and lets a broken
// connection or a cutover start an election without a timeout. Timeouts count
// ticks, so a paused process does not find them all expired when it resumes.
// See journal/elections.md.
package election

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A follower that was woken wakes the other members unless it hears its leader in wakeDelayTicks.
	wakeDelayTicks = 2
	// A leader that is not suspended sends some message within overdueTicks.
	overdueTicks = 6
	// SuspicionTicks of silence from its leader's node restart a quiescent follower's Timer.
	SuspicionTicks = 8
	// After leaderLeaseTicks of silence, a follower grants votes to others.
	leaderLeaseTicks = 10
	// The first follower campaigns after electionTicks of silence, and each
	// other one rankTicks later. A replica that has heard no leader has no rank,
	// and adds up to jitterTicks.
	electionTicks = 12
	rankTicks     = 2
	jitterTicks   = 7
	// A pre-vote disturbs nobody, so one that fails is repeated after
	// preVoteRetryTicks. The delay doubles up to electionTicks.
	preVoteRetryTicks = 3
	// A campaign that outlasts its timeout widens the next one's jitter, up to
	// maxBackoff times, so that slow disks still finish an election.
	maxBackoff = 8
	// foundingTicks lets the planned leaders of a new cluster win.
	foundingTicks = 40
)

// GetRank orders the voters of shard other than excluded, and returns the index of
// self. The order differs between shards, so that a dead node's leaderships spread.
func GetRank(shard *pb.Shard, self, excluded ids.ReplicaID) (rank int) {
	for offset := range shard.Replicas {
		member := shard.Replicas[(offset+int(shard.Id))%len(shard.Replicas)]
		if member.ReplicaID() == self {
			break
		}
		if member.IsVoter() && member.ReplicaID() != excluded {
			rank++
		}
	}
	return rank
}

// Timer measures the silence of a replica's leader. It is not safe for concurrent use.
type Timer struct {
	// Random is the source of jitter.
	Random interface{ Uint64() uint64 }
	// FailedCount counts the elections since the last leader.
	FailedCount uint64

	elapsedTicks, timeoutTicks int
	// rank is zero unless the timeout follows a message of the leader.
	rank int
	// retryTicks is the timeout of the next pre-vote.
	retryTicks int
	// isLeaderSuspended means that the leader sends nothing unless it is woken.
	isLeaderSuspended bool
	// awakeTicks is the part of elapsedTicks in which the replica was not quiescent.
	awakeTicks int
}

// Decision is the result of a tick. IsLeaderOverdue alone disregards the extension.
type Decision struct{ IsLeaderOverdue, MustWakeMembers, MustForgetLeader, HasTimedOut bool }

// Tick advances the timer. Each timeout is longer by the ticks that getExtension returns.
func (t *Timer) Tick(getExtension func() int) (decision Decision) {
	t.awakeTicks++
	if t.elapsedTicks++; t.elapsedTicks < wakeDelayTicks {
		return decision
	}
	extension := getExtension()
	if t.isLeaderSuspended && (t.awakeTicks >= wakeDelayTicks+extension/2 || t.elapsedTicks >= SuspicionTicks+extension) {
		t.isLeaderSuspended, decision.MustWakeMembers = false, true
	}
	decision.IsLeaderOverdue = t.awakeTicks >= overdueTicks
	decision.MustForgetLeader = t.elapsedTicks >= leaderLeaseTicks+extension
	// A quarter of the extension is about one round trip. Candidates that start closer together split the vote.
	decision.HasTimedOut = t.elapsedTicks >= t.timeoutTicks+extension+t.rank*extension/4
	return decision
}

// Reset starts the timeout of a replica that knows no leader.
func (t *Timer) Reset() {
	t.setTimeout(electionTicks + int(t.Random.Uint64()%(jitterTicks*min(1+t.FailedCount, maxBackoff))))
}

// ExtendForFounding makes the running timeout wait for a planned leader whose node starts late.
func (t *Timer) ExtendForFounding() { t.timeoutTicks += foundingTicks }

// RecordLeader follows a message of the leader. rank is from GetRank, without the leader.
func (t *Timer) RecordLeader(rank int, isSuspended bool) {
	t.FailedCount, t.isLeaderSuspended = 0, isSuspended
	t.setTimeout(electionTicks + rankTicks*rank)
	t.rank = rank
}

// RecordElection gives an election that is starting a full timeout, and a longer one than the last.
func (t *Timer) RecordElection() {
	t.Reset()
	t.FailedCount++
}

// Resume ends a quiescence, during which the leader's node has been silent for silentTicks.
func (t *Timer) Resume(silentTicks int) { t.elapsedTicks = silentTicks }

// ScheduleRetry starts the timeout of a pre-vote.
func (t *Timer) ScheduleRetry() {
	t.rank, t.elapsedTicks, t.timeoutTicks = 0, 0, t.retryTicks+int(t.Random.Uint64()%uint64(t.retryTicks))
	t.retryTicks = min(2*t.retryTicks, electionTicks)
}

// ResetRetries gives the next pre-vote the shortest timeout.
func (t *Timer) ResetRetries() { t.retryTicks = preVoteRetryTicks }

func (t *Timer) setTimeout(ticks int) {
	t.rank, t.elapsedTicks, t.awakeTicks, t.timeoutTicks = 0, 0, 0, ticks
	t.ResetRetries()
}
