package nodeselect

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// Slow is not dead. A node answers every request, and says so if it reaches no leader, so a late
// response is no reason to repeat or to dial. It only causes a ping, which waits in the same
// sockets and links as the requests, but in no shard's queue. A client leaves a path
// if its ping is still unanswered, and a later ping on another connection has overtaken it; or if
// it loses or queues packets, and another is prompt. A busy shard, a busy client and a saturated downlink
// that all connections share meet neither condition.
//
// With the default AttemptTimeout, the first ping leaves 125 ms after the
// request, the second at 250 ms, and the client leaves at 375 ms.

const (
	// PingID is the ID of every ping, and of no attempt.
	PingID = 0
	// MaxCheapRepeatBytes bounds the requests whose repeats take little from a link that all paths share.
	MaxCheapRepeatBytes = 32 << 10
	// maxCheapRepeatCount requests are too few to be the backlog of an overloaded node.
	maxCheapRepeatCount = 256
	// LiveTimeoutFactor extends an attempt's timeout on a working path beyond the longest time that nodes hold a request.
	LiveTimeoutFactor = 8
	// A silent connection is closed after AttemptTimeout if it is the only one, and otherwise closeTimeoutFactor times later.
	closeTimeoutFactor = 4
	// Pings would be a third of a saturated node's frames. While it answers, it gets one in saturatedPingFactor times AttemptTimeout.
	saturatedPingFactor = 2
	// A starved node's connection is closed only after starvedCloseFactor times AttemptTimeout, by when its attempts have timed out.
	starvedCloseFactor = LiveTimeoutFactor + 2
	// A response takes up to latenessFactor times as long as a ping, because it also waits for credit, a forward and a commit.
	latenessFactor = 3
	// A backoff doubles up to maxDoublings times, until backoffMemory has passed without an event.
	maxDoublings  = 3
	backoffMemory = 30 * time.Second
)

// NewPing returns a request that a node answers by itself, with no content.
func NewPing() *pb.Request {
	return &pb.Request{Id: PingID, GetRoutes: &pb.GetRoutesRequest{Start: []byte{0}, End: []byte{0}, Limit: 1}}
}

type backoff struct {
	eventCount int
	eventTime  time.Duration
}

func (b *backoff) scaleDuration(first, now time.Duration) time.Duration {
	if now-b.eventTime > backoffMemory {
		b.eventCount = 0
	}
	return first << min(b.eventCount, maxDoublings)
}

func (b *backoff) recordEvent(now time.Duration) { b.eventCount, b.eventTime = b.eventCount+1, now }

// pathState describes a connection's progress. It outlasts calls, whose timeouts may all be too short to see a failure.
type pathState struct {
	sentCount, answeredCount int
	// At markTime, markCount requests had been sent. silenceStart is the last progress. Both times are zero while nothing is unanswered.
	markCount              int
	markTime, silenceStart time.Duration
	// pingTime is zero unless a ping is unanswered.
	pingTime, nextPingTime time.Duration
	// pongTime and roundTrip are those of the last ping or handshake that was answered.
	pongTime, roundTrip time.Duration
	lastCheckTime       time.Duration
	// leaveTime is when a detour began, until all that was sent before it has crossed the link. Otherwise it is zero.
	leaveTime     time.Duration
	loss          lossMeter
	queueingDelay time.Duration
	// hasPromptAlternative says that the ping that overtook this one met no queue.
	isOvertaken, hasPromptAlternative bool
	// alternativeRoundTrip is that of the same ping.
	alternativeRoundTrip time.Duration
	// retransmittedCount is that of the last sample before the unanswered ping.
	retransmittedCount uint32
	// isSaturated is that of the last sample.
	isSaturated bool
}

// pathWatcher schedules the checks of all connections.
type pathWatcher struct {
	// nodes includes all that have an unanswered request.
	nodes           []*Node
	unansweredCount int
	nextTime        time.Duration
}

// PathSample is what a connection's socket shows.
type PathSample struct {
	// IsProcessLate says that bytes wait for this process to read or write them.
	IsProcessLate bool
	// IsTransferring says that a large frame is crossing the link.
	IsTransferring bool
	// IsNodeSaturated says that the node has asked for few frames, because it lacks CPU.
	IsNodeSaturated bool
	Segments        SegmentCounts
	// QueueingDelay is the kernel's mean round trip and its deviation, less its shortest. That follows a new queue within two segments.
	QueueingDelay time.Duration
}

// PathAction says what to do about a connection.
type PathAction struct {
	// PingTarget, if set, must be sent NewPing.
	PingTarget *Node
	// MayRepeat says to call ClaimRepeat for each attempt on the connection.
	MayRepeat bool
	// IsLeft says that this check has found the path overtaken.
	IsLeft    bool
	MustClose bool
}

// GetPingDelay returns how long a response or a ping may take before the client acts.
func (s *Selector) GetPingDelay() time.Duration { return s.options.AttemptTimeout / 8 }

func (s *Selector) getCheckTime(node *Node) time.Duration {
	path := &node.path
	switch lastTime := max(path.markTime, path.lastCheckTime); {
	case path.pingTime != 0:
		return path.lastCheckTime + s.GetPingDelay()/2
	case node.mayBeLossy(lastTime) || node.mayBeCongested(lastTime):
		return max(path.markTime+s.GetPingDelay(), path.lastCheckTime+s.GetPingDelay()/2)
	}
	return max(path.markTime+s.GetPingDelay(), path.nextPingTime)
}

func (s *Selector) countSent(node *Node, now time.Duration) {
	path := &node.path
	path.sentCount++
	s.paths.unansweredCount++
	if path.markTime == 0 {
		path.markCount, path.markTime, path.silenceStart = path.sentCount, now, now
	}
	if s.paths.nextTime = min(s.paths.nextTime, s.getCheckTime(node)); !node.isWatched {
		node.isWatched, s.paths.nodes = true, append(s.paths.nodes, node)
	}
}

func (s *Selector) countAnswered(node *Node, isPong bool, now time.Duration) {
	path := &node.path
	if isPong && path.pingTime != 0 {
		// A busy client must leave a link that is filling before its backlog is too large to repeat. Such clients are few.
		if s.isBusy() && now-path.pingTime >= s.GetPingDelay()/4 {
			path.nextPingTime = path.pingTime + s.GetPingDelay()
		}
		if path.pingTime >= path.leaveTime {
			s.recordDrained(node, now)
		}
		path.pongTime, path.roundTrip, path.pingTime, path.isOvertaken = now, now-path.pingTime, 0, false
	}
	if path.answeredCount == path.sentCount {
		return
	}
	switch path.answeredCount, path.silenceStart = path.answeredCount+1, now; {
	case path.answeredCount == path.sentCount:
		path.markTime, path.silenceStart = 0, 0
		s.recordDrained(node, now)
	case path.answeredCount >= path.markCount:
		path.markCount, path.markTime = path.sentCount, now
	}
	if s.paths.unansweredCount--; s.paths.unansweredCount == 0 {
		s.paths.nextTime = Never
	}
}

// GetNextCheckTime returns when to call TakeDueChecks. Any other method may change it.
func (s *Selector) GetNextCheckTime() time.Duration { return s.paths.nextTime }

// TakeDueChecks returns the nodes that need CheckPath.
func (s *Selector) TakeDueChecks(now time.Duration) (due []*Node) {
	s.paths.nextTime = Never
	s.paths.nodes = slices.DeleteFunc(s.paths.nodes, func(node *Node) bool {
		node.isWatched = node.path.markTime != 0
		return !node.isWatched
	})
	for _, node := range s.paths.nodes {
		checkTime := s.getCheckTime(node)
		if checkTime <= now {
			due, checkTime = append(due, node), now+s.GetPingDelay()/2
		}
		s.paths.nextTime = min(s.paths.nextTime, checkTime)
	}
	return due
}

// CheckPath decides about a connection whose responses are late.
func (s *Selector) CheckPath(node *Node, sample PathSample, now time.Duration) (action PathAction) {
	path, delay := &node.path, s.GetPingDelay()
	switch {
	case path.markTime == 0 || now < s.getCheckTime(node):
		return action
	case sample.IsProcessLate:
		// A process that is short of CPU would otherwise spend the rest of it on pings and dials.
		if path.silenceStart = now; path.pingTime != 0 {
			path.pingTime, path.lastCheckTime = path.pingTime+now-path.lastCheckTime, now
		}
		return action
	}
	path.lastCheckTime, path.queueingDelay, path.isSaturated = now, sample.QueueingDelay, sample.IsNodeSaturated
	if path.loss.addSample(sample.Segments, now); path.pingTime == 0 {
		path.retransmittedCount = sample.Segments.RetransmittedCount
	}
	switch {
	case path.pingTime == 0 && sample.IsNodeSaturated && !s.isSilent(path, now) && now-path.pongTime < saturatedPingFactor*s.options.AttemptTimeout:
		path.nextPingTime = path.silenceStart + 2*delay
	case path.pingTime == 0:
		path.silenceStart = max(path.silenceStart, now-delay) // This process may have been paused.
		// A quiet client needs the segments of further pings to tell loss from chance. A link with a queue has no room for them.
		if now >= path.nextPingTime || node.mayBeLossy(now) && !node.isLossy(now) && path.roundTrip < delay/4 {
			return PathAction{PingTarget: s.beginPing(node, now)}
		}
	case sample.IsTransferring:
		path.silenceStart = now
	}
	if silence := now - path.silenceStart; silence >= s.getCloseTimeout(node, now) &&
		(silence >= starvedCloseFactor*s.options.AttemptTimeout || !s.isStarvedWithoutAlternative(path, sample)) {
		node.closures.recordEvent(now)
		return PathAction{MustClose: true}
	}
	unansweredCount, isPingLate := path.sentCount-path.answeredCount, node.IsAwaitingPong() && now-path.pingTime >= delay
	if !path.isOvertaken && (unansweredCount > 1 || !node.IsAwaitingPong()) {
		if isPingLate {
			action.PingTarget = s.comparePaths(node, now)
		}
		if node.isImpaired(now) && !path.isOvertaken && action.PingTarget == nil {
			action.PingTarget = s.leaveImpairedPath(node, now)
		}
		action.IsLeft = path.isOvertaken
	} else if path.isOvertaken && now-path.silenceStart >= s.options.AttemptTimeout && s.isStarvedWithoutAlternative(path, sample) {
		action.PingTarget = s.remeasureAlternatives(node, now)
	}
	// A slow or lossy link is never silent for long, and its pings get through in the end.
	isCheap := (node.isImpaired(now) || s.isBusy()) && path.hasPromptAlternative && unansweredCount <= maxCheapRepeatCount
	action.MayRepeat = path.isOvertaken && !s.isStarvedWithoutAlternative(path, sample) &&
		(isCheap || isPingLate && (s.isSilent(path, now) || now-path.pingTime >= s.options.AttemptTimeout))
	path.isOvertaken = path.isOvertaken && node.IsAwaitingPong() // Only a pong would clear it.
	return action
}

// isStarvedWithoutAlternative reports whether a node has said that it lacks CPU, its kernel still acknowledges every segment,
// and no other node answers much sooner. A repeat would only leave the write in doubt, and add to the overload.
func (s *Selector) isStarvedWithoutAlternative(path *pathState, sample PathSample) bool {
	return sample.IsNodeSaturated && sample.Segments.SentCount > 0 && sample.Segments.RetransmittedCount == path.retransmittedCount &&
		(!path.isOvertaken || !path.hasPromptAlternative && path.alternativeRoundTrip >= 2*s.GetPingDelay())
}

func (s *Selector) isSilent(path *pathState, now time.Duration) bool {
	return now-path.silenceStart >= 2*s.GetPingDelay()
}

// getCloseTimeout doubles for a node that has fallen silent before, because more dials would slow it further.
func (s *Selector) getCloseTimeout(node *Node, now time.Duration) time.Duration {
	timeout := node.closures.scaleDuration(s.options.AttemptTimeout, now)
	if len(s.ready) > 1 {
		return max(timeout, closeTimeoutFactor*s.options.AttemptTimeout)
	}
	return timeout
}

func (s *Selector) beginPing(node *Node, now time.Duration) *Node {
	node.path.pingTime, node.path.lastCheckTime, node.path.nextPingTime = now, now, now+s.options.AttemptTimeout/2
	s.countSent(node, now)
	return node
}

// comparePaths leaves suspect if its ping has been overtaken. Otherwise it returns the next node to ping, or nil.
func (s *Selector) comparePaths(suspect *Node, now time.Duration) *Node {
	path, delay := &suspect.path, s.GetPingDelay()
	var unpinged *Node
	isPending, isSilent := false, s.isSilent(path, now)
	for _, node := range s.appendGateways(nil) {
		switch other := &node.path; {
		case node == suspect.getPrimary(), node.isBypassed(now) && !isSilent:
		case other.pongTime-other.roundTrip >= path.pingTime:
			if isPending = true; now-path.pingTime >= delay+max(delay, other.roundTrip*5/4) {
				path.hasPromptAlternative, path.alternativeRoundTrip = other.roundTrip < delay, other.roundTrip
				s.leavePath(suspect, now)
				return nil
			}
		case !node.IsAwaitingPong():
			unpinged = cmp.Or(unpinged, node)
		case now-other.pingTime < delay:
			isPending = true
		}
	}
	switch {
	case isPending:
	case unpinged != nil:
		return s.beginPing(unpinged, now)
	case isSilent && (len(s.ready) < homeCount || len(s.ready) <= keptConnectionCount && now-path.silenceStart >= 2*s.options.AttemptTimeout):
		s.awaitGatewayDial(now)
	}
	return nil
}

// remeasureAlternatives sets hasPromptAlternative of suspect, which is overtaken, once another node has answered a later ping promptly.
// It returns the next node to ping, or nil.
func (s *Selector) remeasureAlternatives(suspect *Node, now time.Duration) *Node {
	path := &suspect.path
	var target *Node
	for _, node := range s.appendGateways(nil) {
		switch other := &node.path; {
		case node == suspect.getPrimary():
		case other.pongTime-other.roundTrip >= path.pingTime && other.roundTrip < s.GetPingDelay():
			path.hasPromptAlternative, path.alternativeRoundTrip = true, other.roundTrip
			return nil
		case !node.IsAwaitingPong() && now >= other.nextPingTime:
			target = cmp.Or(target, node)
		}
	}
	if target == nil {
		return nil
	}
	return s.beginPing(target, now)
}

func (s *Selector) leavePath(node *Node, now time.Duration) {
	// A queue is what a bulk connection is for.
	if node.path.isOvertaken = true; node.primary == nil || s.isSilent(&node.path, now) {
		node = node.getPrimary()
		node.bypassedUntil = now + node.bypasses.scaleDuration(2*s.options.AttemptTimeout, now)
		node.bypasses.recordEvent(now)
		s.beginDetour(node, now)
	}
}

// IsAwaitingPong reports whether a ping of n is unanswered.
func (n *Node) IsAwaitingPong() bool { return n.path.pingTime != 0 }

// EstimateResponseTime returns how long n may take to answer a request, judged by its unanswered ping or a recent one.
// It is zero unless n has said that it lacks CPU.
func (n *Node) EstimateResponseTime(now time.Duration) time.Duration {
	if !n.path.isSaturated {
		return 0
	}
	lateness := n.path.roundTrip - (now-n.path.pongTime)/2
	if n.IsAwaitingPong() {
		lateness = max(lateness, now-n.path.pingTime)
	}
	return latenessFactor * max(lateness, 0)
}

// IsAwaitingResponse reports whether any request, query or ping of n is unanswered.
func (n *Node) IsAwaitingResponse() bool { return n.path.answeredCount != n.path.sentCount }

func (n *Node) isBypassed(now time.Duration) bool { return n.path.isOvertaken || now < n.bypassedUntil }

// ClaimRepeat reports whether call's attempt, on an overtaken path, ends as lost. Its node may
// still hold it, so that spends the budget, unless another path is prompt and this one is lossy, is congested
// and has held the attempt for half of an AttemptTimeout, or has been silent for a whole AttemptTimeout. A queue on a shared link does not explain that.
func (s *Selector) ClaimRepeat(call *Call, now time.Duration) bool {
	path, timeout := &call.Node.path, s.options.AttemptTimeout
	isCheap := call.RequestBytes <= MaxCheapRepeatBytes
	isStranded := call.Node.isLossy(now) || call.Node.isCongested(now) && now-call.SentAt >= timeout/2
	return path.hasPromptAlternative && (now-path.silenceStart >= timeout || isCheap && isStranded) ||
		(isCheap || now-path.pingTime >= timeout) && s.options.Budget.Withdraw(retry.CauseFailover)
}
