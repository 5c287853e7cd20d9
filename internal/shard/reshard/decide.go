package reshard

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// With a majority ready, the leader waits for a live replica that is not,
// for minStragglerWait or a tenth of the split's age, whichever is longer.
const minStragglerWait = 2 * time.Second

// Member is what the leader knows of one replica of a running split.
type Member struct {
	// Progress is nil if the replica has not reported recently.
	Progress *pb.SplitProgress
	// Current is whether the replica has applied nearly all of the log.
	Current bool
	// IsLost is whether the replica has been silent for too long to wait for.
	IsLost bool
	// IsSlow is whether its node will lead no child, so that waiting for it gains little.
	IsSlow bool
	// IsLeader is whether it leads the parent.
	IsLeader bool
	// DefersCut is whether it will cut only after the cutover.
	DefersCut bool
	// IsCatchingUp is whether it acknowledges the parent's entries, and is applying a backlog of them.
	// It would vote in no child until it had, so the children could not survive a crash that the parent can.
	IsCatchingUp bool
	// IsReceivingBacklog is whether its Backlog is awaited. If another member failed at the cutover, every write would wait for that.
	IsReceivingBacklog bool
	// IsFlushing is whether it holds too much of a merge's parents in memory. It would have the child only after writing all that.
	IsFlushing bool
}

// IsBehind reports whether the member is receiving or applying a backlog of the log that the cutover waits for.
func (m Member) IsBehind() bool { return m.IsCatchingUp || m.IsReceivingBacklog }

// IsReady reports whether the member could serve a child at once.
func (m Member) IsReady() bool {
	return m.Current && m.Progress.GetPhase() == pb.SplitPhase_SPLIT_PHASE_READY
}

// Decision is the leader's next step. At most one of Commit and AbortReason is set.
type Decision struct {
	Commit      bool
	AbortReason string
	// HasMajority is whether a majority has built the children. They need not be current: on a
	// saturated link that comes and goes, and the wait for a straggler would begin again each time.
	HasMajority bool
	// Pressure, from 0 to 1, is how much the leader slows admission.
	Pressure float64
}

// decide returns the next step of a split that began age ago, and whose
// majority built the children majorityAge ago.
func decide(members []Member, age, majorityAge time.Duration) Decision {
	majority := len(members)/2 + 1
	var builtCount, readyCount, droppedCount, lostCount, stragglerCount int
	var dropReason string
	var pressures []float64
	// The cutover takes the load off a slow leader. Waiting for a member that only lags in
	// applying would let a transfer come first, whose backlog of writes delays the cutover further.
	isLeaderSlow := slices.ContainsFunc(members, func(member Member) bool { return member.IsLeader && member.IsSlow })
	for _, member := range members {
		switch {
		case member.Progress == nil:
			if member.IsLost {
				lostCount++
			}
			continue
		case member.Progress.Phase == pb.SplitPhase_SPLIT_PHASE_DROPPED:
			droppedCount++
			dropReason = member.Progress.Error
			continue
		case member.IsReady():
			readyCount++
		case isLeaderSlow && member.Progress.Phase == pb.SplitPhase_SPLIT_PHASE_READY:
		case !member.IsSlow && !member.DefersCut:
			stragglerCount++
		}
		if member.Progress.Phase == pb.SplitPhase_SPLIT_PHASE_READY {
			builtCount++
		}
		pressures = append(pressures, member.Progress.Pressure)
	}
	// A running split blocks the repair of a lost replica, so it must not wait for one.
	if droppedCount > 0 && len(members)-droppedCount-lostCount < majority {
		return Decision{AbortReason: dropReason}
	}
	decision := Decision{HasMajority: builtCount >= majority}
	decision.Commit = readyCount >= majority && (stragglerCount == 0 || majorityAge >= max(minStragglerWait, age/10)) &&
		!slices.ContainsFunc(members, func(member Member) bool { return member.IsBehind() || member.IsFlushing })
	// A lone slow replica slows nobody: it drops its staging stores at the cap.
	if len(pressures) >= majority {
		slices.Sort(pressures)
		decision.Pressure = pressures[majority-1]
	}
	return decision
}
