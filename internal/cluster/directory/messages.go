package directory

import (
	"cmp"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// maxHopCount ends the cycles that paths can have while the leader changes.
	maxHopCount = 8
	// maxCallAge ends before the leader forgets that it has answered a call.
	maxCallAge = answerRetention / 4
)

func (s *Service) dispatch(from ids.NodeID, message *directorypb.Message) {
	origin, to := cmp.Or(ids.NodeID(message.FromNodeId), from), ids.NodeID(message.ToNodeId)
	isForLeader := to == 0 && (message.Call != nil || message.Capture != nil || message.Answer != nil)
	if isForLeader {
		s.returnHops[origin] = from
	}
	// This node does not learn when a forwarded join stores its ID, so only the earlier tokens count. They stay unused.
	for _, token := range message.Call.GetJoin().GetUnusedTokens() {
		if token != message.Call.GetJoin().Token {
			s.unusedTokens.Store(token, true)
		}
	}
	if isForLeader && message.Capture != nil && s.leader != nil {
		to = ids.NodeID(message.Capture.NodeId)
	}
	switch {
	case to != 0 && to != s.selfID, isForLeader && s.leader == nil:
		s.routeMessage(&directorypb.Message{
			Update: message.Update, Call: message.Call, Answer: message.Answer, Capture: message.Capture,
			FromNodeId: uint64(origin), ToNodeId: uint64(to), HopCount: message.HopCount + 1, SentAfter: message.SentAfter,
		})
	case message.Reports != nil:
		s.downstream.handleReports(from, message.Reports)
	case message.Update != nil:
		s.upstream.handleUpdate(from, message.Update)
	case message.Answer != nil:
		s.caller.handleAnswer(message.Answer)
	case message.Capture.GetMessage() != nil:
		s.options.Host.ReceiveCapture(origin, message.Capture.Message)
	case s.isExpired(message):
	case message.Call.GetCommand() != nil:
		s.executeCommand(message.Call)
	case message.Call != nil && s.leader != nil:
		s.leader.handleCall(origin, message.Call)
	}
}

// isExpired reports whether a node that was paused may have passed message on after
// its sender had given up. It could undo what the sender has done since.
func (s *Service) isExpired(message *directorypb.Message) bool {
	sent, now := message.SentAfter, s.upstream.leaderTime
	if s.leader != nil {
		now = s.leader.readClock(s.getElapsed())
	}
	return message.HopCount > 0 &&
		cmp.Or(cmp.Compare(sent.GetTerm(), now.GetTerm()), cmp.Compare(sent.GetMillis()+maxCallAge.Milliseconds(), now.GetMillis())) < 0
}

// routeMessage sends message one hop along the path of reports, toward message.ToNodeId or else the leader.
func (s *Service) routeMessage(message *directorypb.Message) {
	to := ids.NodeID(message.ToNodeId)
	hop := s.returnHops[to]
	if to == 0 {
		to, hop = s.upstream.getLeaderID(), s.upstream.getRelayID()
	}
	if to == s.selfID {
		hop = to
	}
	if message.HopCount == 0 {
		message.SentAfter = s.upstream.leaderTime
	}
	if message.HopCount < maxHopCount {
		s.sendMessage(cmp.Or(hop, to), message)
	}
}

// sendMessage sends message, which is immutable afterwards, straight to any node.
func (s *Service) sendMessage(to ids.NodeID, message *directorypb.Message) {
	message.Format = format
	if to == s.selfID {
		s.post(func() { s.dispatch(to, message) })
	} else if to != 0 {
		s.send(to, message)
	}
}
