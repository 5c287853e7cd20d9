package membership

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
)

const (
	// A lone attempt is measured over soloWindow. trialWindow also covers a challenger's start.
	soloWindow  = time.Second
	trialWindow = 2 * time.Second
	// An attempt is slow if a new one at challengerBytesPerSecond would end soloWindow sooner,
	// and the learner waits for its source for minSourceWaitShare of the time.
	challengerBytesPerSecond = 64 << 20
	minSourceWaitShare       = 0.7
	// The delay before the next challenge doubles with each, so futile ones take a bounded share of a long snapshot.
	maxChallengeDelay = time.Minute
	// A voter with clearly less CPU than the source challenges it only after minStarvedWindowCount slow windows in a row.
	// Its snapshot delays the commits that need it, but it has a disk of its own.
	minStarvedWindowCount = 3
)

// Attempt is the progress of one voter's snapshot for a learner.
type Attempt struct {
	Source ids.ReplicaID
	// TotalBytes is zero until the source has offered files.
	ByteCount, TotalBytes uint64
	// SourceWait is for how long in all the learner has waited for the source, and not for its own disk or pace.
	SourceWait time.Duration
}

// SourceRace moves a learner's snapshot away from a slow source. Voters have different files, so
// none can continue another's snapshot. Instead a second voter starts one beside it, and the learner
// installs the first that is complete. Only the attempt that is behind is ever cancelled, so a wrong
// estimate never discards the most progress. The zero value is ready for use. See journal/source-races.md.
type SourceRace struct {
	// windowAttempts is the progress at windowStart.
	windowAttempts    []Attempt
	windowStart       time.Duration
	challengeCount    int
	slowWindowCount   int
	nextChallengeTime time.Duration
}

// RaceDecision names at most one voter. Its zero value means waiting.
type RaceDecision struct {
	// Challenger must start an attempt, and Loser must cancel its own.
	Challenger, Loser ids.ReplicaID
}

// Decide takes the running attempts for a learner that has no store, and the monotonic time now.
func (r *SourceRace) Decide(view View, learner *pb.Replica, attempts []Attempt, now time.Duration) RaceDecision {
	slices.SortFunc(attempts, func(a, b Attempt) int { return cmp.Compare(a.Source, b.Source) })
	previous, duration := r.windowAttempts, now-r.windowStart
	isContinued := slices.EqualFunc(previous, attempts, func(old, next Attempt) bool { return old.Source == next.Source && old.ByteCount <= next.ByteCount })
	if isContinued && (duration < soloWindow || len(attempts) > 1 && duration < trialWindow) {
		return RaceDecision{}
	}
	r.windowAttempts, r.windowStart = attempts, now
	if !isContinued || len(attempts) == 0 || !view.ClusterVersion.Allows(ids.FeatureSourceRaces) {
		return RaceDecision{}
	}
	if len(attempts) > 1 {
		return RaceDecision{Loser: findLoser(previous, attempts, duration)}
	}
	if r.slowWindowCount++; !isSourceSlow(previous[0], attempts[0], duration) {
		r.slowWindowCount = 0
	}
	challengers := listChallengers(view, learner, attempts[0].Source, r.slowWindowCount >= minStarvedWindowCount)
	if now < r.nextChallengeTime || len(challengers) == 0 || r.slowWindowCount == 0 {
		return RaceDecision{}
	}
	challenger := challengers[r.challengeCount%len(challengers)]
	r.nextChallengeTime = now + trialWindow + min(soloWindow<<min(r.challengeCount, 16), maxChallengeDelay)
	r.challengeCount++
	return RaceDecision{Challenger: challenger.ReplicaID()}
}

// estimateRemainingSeconds extrapolates the progress since previous, which was duration ago.
func (a Attempt) estimateRemainingSeconds(previous Attempt, duration time.Duration) float64 {
	const unknownBytes = 1 << 50
	return float64(cmp.Or(a.TotalBytes, unknownBytes)-a.ByteCount) * duration.Seconds() / float64(a.ByteCount-previous.ByteCount+1)
}

func isSourceSlow(previous, attempt Attempt, duration time.Duration) bool {
	// A source that has offered nothing may not even report.
	return attempt.TotalBytes == 0 || (attempt.SourceWait-previous.SourceWait).Seconds() >= minSourceWaitShare*duration.Seconds() &&
		attempt.estimateRemainingSeconds(previous, duration) > float64(attempt.TotalBytes)/challengerBytesPerSecond+soloWindow.Seconds()
}

// findLoser returns the source of an attempt that is behind another and would not end before it, or zero.
func findLoser(previous, attempts []Attempt, duration time.Duration) ids.ReplicaID {
	getSentShare := func(index int) float64 {
		return float64(attempts[index].ByteCount) / float64(max(attempts[index].TotalBytes, 1))
	}
	for index, attempt := range attempts {
		for otherIndex, other := range attempts {
			if getSentShare(index) < getSentShare(otherIndex) &&
				attempt.estimateRemainingSeconds(previous[index], duration) >= other.estimateRemainingSeconds(previous[otherIndex], duration) {
				return attempt.Source
			}
		}
	}
	return 0
}

// listChallengers returns the voters that may race source, the best first. Each has applied the
// leader's recent entries, and is not recovering. Without includesStarved, none has clearly less CPU than source.
func listChallengers(view View, learner *pb.Replica, source ids.ReplicaID, includesStarved bool) []*pb.Replica {
	var sourceCoreCount float64
	if member := view.Shard.FindReplica(source); member != nil && !includesStarved {
		sourceCoreCount = view.GetProgress(member).AvailableCoreCount
	}
	return rankSources(view, slices.DeleteFunc(listSources(view.Shard, ids.ReplicaID(learner.ReplacesReplicaId)), func(voter *pb.Replica) bool {
		progress := view.GetProgress(voter)
		return voter.ReplicaID() == source || voter.Role == pb.Replica_ROLE_OUTGOING || signals.GetCPURatio(progress.AvailableCoreCount, sourceCoreCount) < 1 ||
			!progress.IsLive || !progress.HasResponded || progress.IsBehind || !progress.IsCurrent && progress.Lag > 0
	}))
}
