// Package reportpath decides to which node a node sends its reports, and whom it
// asks while the system shard's leader accepts none.
//
// If every node reported to the leader, or fell back on it after a failure, one
// machine would hold a connection to all. So a few nodes of each group relay for
// the others. Relays and their failover order follow from the registry, and no
// rule here makes a node contact more than a few others, however large the cluster.
//
// The package has no clock and sends nothing. See journal/control-plane.md.
package reportpath

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// replyTimeout is how long a report may go unanswered before the node looks elsewhere.
	// It doubles with each silent relay, up to maxTimeoutDoublings times, as the network is then the likelier cause.
	replyTimeout        = 750 * time.Millisecond
	maxTimeoutDoublings = 2
	// outageTimeout outlasts an election of the system shard.
	outageTimeout = 4 * time.Second
	// RetryInterval spaces out the copies of a report that test a skipped relay.
	RetryInterval = 5 * time.Second
	// maxRefusedRelays bounds the live relays that a node skips because the leader does
	// not answer them. If the leader is the cause, each skip sends it one more node.
	maxRefusedRelays = 2
)

type relayState uint8

const (
	relayUsable relayState = iota
	relaySilent
	// relayRefusing is a relay that answers, but whose own reports go unanswered.
	relayRefusing
)

// Path selects the first of a node's relays that works. Its zero value reports
// straight to the leader. It is not safe for concurrent use.
type Path struct {
	// Relays is from ListRelays.
	Relays []ids.NodeID
	// JoinIDs lists the nodes that have answered at the join addresses.
	JoinIDs []ids.NodeID

	// If hasWorked, workingID is the relay that last accepted a report, or zero for the leader.
	hasWorked bool
	workingID ids.NodeID

	states map[ids.NodeID]relayState
	// unanswered and unaccepted run from the first report that has had no such reply.
	unanswered, unaccepted stopwatch
	// timeoutCount relays in a row have been silent.
	timeoutCount  int
	retryCount    int
	nextRetryTime time.Duration
	search        leaderSearch
}

// GetSkippedCount returns the index of the selected relay.
func (p *Path) GetSkippedCount() int {
	refusedCount := 0
	for index, id := range p.Relays {
		if p.states[id] == relayRefusing {
			refusedCount++
		}
		if p.states[id] == relayUsable || refusedCount > maxRefusedRelays {
			return index
		}
	}
	return len(p.Relays)
}

// GetRelayID returns zero if reports go straight to the leader.
func (p *Path) GetRelayID() ids.NodeID {
	if index := p.GetSkippedCount(); index < len(p.Relays) {
		return p.Relays[index]
	}
	return 0
}

// IsWaiting reports whether a report has not been accepted yet.
func (p *Path) IsWaiting() bool { return p.unaccepted.isRunning }

// IsCutOff reports that the path has not worked for longer than an election.
func (p *Path) IsCutOff(now time.Duration) bool { return p.unaccepted.hasReached(outageTimeout, now) }

// RecordReport notes that a report was sent. It returns the skipped relay that gets a copy, or zero.
func (p *Path) RecordReport(now time.Duration) (skippedID ids.NodeID) {
	p.unanswered.start(now)
	p.unaccepted.start(now)
	skippedCount := p.GetSkippedCount()
	if skippedCount == 0 {
		p.retryCount = 0
	} else if now >= p.nextRetryTime {
		skippedID = p.Relays[p.retryCount%skippedCount]
		p.retryCount, p.nextRetryTime = p.retryCount+1, now+RetryInterval
	}
	return skippedID
}

// SkipSilentRelay reports whether the selected relay has just timed out.
func (p *Path) SkipSilentRelay(now time.Duration) bool {
	relayID := p.GetRelayID()
	if relayID == 0 || !p.unanswered.hasReached(replyTimeout<<min(p.timeoutCount, maxTimeoutDoublings), now) {
		return false
	}
	p.timeoutCount++
	p.setState(relayID, relaySilent, now)
	// A change of the registry may have put many unused IDs before the path that worked.
	if p.hasWorked && (p.workingID == 0 || p.states[p.workingID] == relayUsable && slices.Contains(p.Relays, p.workingID)) {
		for id := p.GetRelayID(); id != p.workingID; id = p.GetRelayID() {
			p.setState(id, relaySilent, now)
		}
	}
	return true
}

// RecordVerdict takes any node's reply to reports, and reports whether it shows that the selected path works.
func (p *Path) RecordVerdict(from ids.NodeID, verdict directorypb.Update_Verdict, now time.Duration) (isAccepted bool) {
	isRefused := verdict == directorypb.Update_VERDICT_REFUSED
	if relayID := p.GetRelayID(); from == relayID || relayID == 0 && verdict == directorypb.Update_VERDICT_ACCEPTED {
		p.unanswered, p.timeoutCount, isAccepted = stopwatch{}, 0, !isRefused
	}
	if isAccepted {
		p.unaccepted, p.search = stopwatch{}, leaderSearch{}
		p.hasWorked, p.workingID = true, p.GetRelayID()
	}
	if isRefused {
		p.setState(from, relayRefusing, now)
	} else {
		p.setState(from, relayUsable, now)
	}
	return isAccepted
}

// setState restarts the timers if it selects another relay.
func (p *Path) setState(id ids.NodeID, state relayState, now time.Duration) {
	if !slices.Contains(p.Relays, id) {
		return
	}
	if p.states == nil {
		p.states = map[ids.NodeID]relayState{}
	}
	relayID := p.GetRelayID()
	if p.states[id] = state; p.GetRelayID() != relayID {
		p.unanswered, p.unaccepted, p.nextRetryTime = stopwatch{}, stopwatch{}, now+RetryInterval
	}
}

// stopwatch measures the time since its first start. Its zero value is stopped.
type stopwatch struct {
	isRunning bool
	startTime time.Duration
}

func (w *stopwatch) start(now time.Duration) {
	if !w.isRunning {
		*w = stopwatch{isRunning: true, startTime: now}
	}
}

func (w *stopwatch) hasReached(limit, now time.Duration) bool {
	return w.isRunning && now-w.startTime >= limit
}
