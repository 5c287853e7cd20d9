package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// resendInterval is short against the time that a full lane takes to drain.
const resendInterval = 5 * time.Millisecond

// maxCollectionDelay bounds the wait of a response for the others of its forward,
// which may be in the queue of another shard, or of an overloaded kind of request.
const maxCollectionDelay = 10 * time.Millisecond

// maxBackloggedRecordBytes is the largest record of a conflict that joins the backlog of a full lane.
const maxBackloggedRecordBytes = 1 << 10

// replyCollector sends a forward's responses in as few messages as their size allows.
type replyCollector struct {
	gateway *Gateway
	to      ids.NodeID
	id      uint64
	// local is the replica that grants credit. It is nil if the forward took none.
	local   *replica.Replica
	sample  credit.Sample
	arrival time.Duration

	mu sync.Mutex
	// remaining omits the requests that wait for a lock, which must delay no other response.
	remaining int
	lockWaits lockWaits
	responses []*pb.Response
	size      int
	// refusalCount is the number of responses that report an overload. lateCount of those had too little time left.
	refusalCount, lateCount int
	// finalCredit is the credit that was granted when remaining reached zero.
	finalCredit uint32
	// cancelTimer is set while responses wait.
	cancelTimer func()
}

func (c *replyCollector) Respond(response *pb.Response) {
	// A write cannot wait for room as a read does. A conflict has changed no record, so it can be refused instead.
	if response.Outcome == pb.Outcome_OUTCOME_CONFLICT && response.Current.SizeVT() > maxBackloggedRecordBytes && !c.HasRoom(0, 0) {
		response = &pb.Response{Id: response.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.UnreadFailure}
	} else if response.Version != 0 && pb.CountRecordBytes(response.Records) > maxBackloggedRecordBytes && !c.HasRoom(0, 0) {
		response = &pb.Response{Id: response.Id, Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: admission.UnreadFailure} // a transaction's gets
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.responses, c.size = append(c.responses, response), c.size+response.SizeVT()
	if response.Failure.IsShardOverload() {
		if c.refusalCount++; admission.IsLateFailure(response.Failure) {
			c.lateCount++
		}
	}
	if !c.lockWaits.isWaiting(response.Id) {
		c.remaining--
	}
	c.scheduleFlushLocked()
}

func (c *replyCollector) scheduleFlushLocked() {
	if c.remaining == 0 || c.size >= maxForwardBytes {
		c.flushLocked()
	} else if c.cancelTimer == nil {
		c.cancelTimer = c.gateway.Runtime.After(maxCollectionDelay, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.flushLocked()
		})
	}
}

func (c *replyCollector) flushLocked() {
	if c.cancelTimer != nil {
		c.cancelTimer()
	}
	if waitingIDs := c.lockWaits.takeUnreported(); len(c.responses)+len(waitingIDs) > 0 {
		// The wait for a lock says nothing about the node's queues.
		grantedCost := c.finalCredit
		if grantedCost == 0 {
			grantedCost = c.grantCredit(len(c.responses) + len(waitingIDs))
		}
		if c.remaining == 0 {
			c.finalCredit = grantedCost
		}
		c.gateway.replies.send(c.to, &peerpb.ForwardReply{Id: c.id, Responses: c.responses, Credit: grantedCost, WaitingIds: waitingIDs})
	}
	c.responses, c.size, c.refusalCount, c.lateCount, c.cancelTimer = nil, 0, 0, 0, nil
}

// prepareGrant takes a forward with credit, and reports its sender's backlog to the shard.
func (c *replyCollector) prepareGrant(message *peerpb.Forward, class admission.Class, transit time.Duration) {
	shard := ids.ShardID(message.ShardId)
	if c.local = c.gateway.GetReplica(shard); c.local == nil {
		return
	}
	c.local.CountWithheld(int(message.OfferedCount) - len(message.Requests))
	c.arrival = c.gateway.Runtime.Elapsed()
	c.sample = credit.Sample{
		Source: credit.Source{Sender: c.to, Shard: shard}, Class: class, InFlightCost: int(message.InFlightCost), Transit: transit,
		SenderWait: time.Duration(message.WaitMs) * time.Millisecond, Timeout: readTimeout(message.Requests[0]),
	}
}

func (c *replyCollector) grantCredit(requestCount int) uint32 {
	if c.local == nil {
		return 0
	}
	now := c.gateway.Runtime.Elapsed()
	c.sample.Residence, c.sample.ServedShare = now-c.arrival, 1-float64(c.refusalCount)/float64(requestCount)
	c.sample.Service, c.sample.LateShare = c.local.GetService(c.sample.Class.IsWrite()), float64(c.lateCount)/float64(requestCount)
	return uint32(c.gateway.credits.GrantCredit(c.sample, now))
}

// HasRoom makes a peer's reads wait while its lane is full.
func (c *replyCollector) HasRoom(uint64, int) bool { return !c.gateway.replies.hasBacklog(c.to) }

// replySender keeps the replies for which the network had no room, until it has. It discards
// one after forwardTimeout, by when the forwarding node has answered the calls by itself.
type replySender struct {
	gateway *Gateway
	// isBacklogged is set exactly while a timer is.
	isBacklogged atomic.Bool

	mu      sync.Mutex
	backlog []unsentReply
}

type unsentReply struct {
	to      ids.NodeID
	message *peerpb.Message
	time    time.Duration
}

func (s *replySender) send(to ids.NodeID, reply *peerpb.ForwardReply) {
	g := s.gateway
	now, message := g.Runtime.Elapsed(), &peerpb.Message{ForwardReply: reply}
	if reply.ClockMicros = now.Microseconds(); g.Send(to, message) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backlog = append(s.backlog, unsentReply{to, message, now}); !s.isBacklogged.Swap(true) {
		g.Runtime.After(resendInterval, s.resend)
	}
}

func (s *replySender) resend() {
	g := s.gateway
	now := g.Runtime.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog = slices.DeleteFunc(s.backlog, func(reply unsentReply) bool {
		return now-reply.time > forwardTimeout || g.Send(reply.to, reply.message)
	})
	if s.isBacklogged.Store(len(s.backlog) > 0); len(s.backlog) > 0 {
		g.Runtime.After(resendInterval, s.resend)
	}
}

func (s *replySender) hasBacklog(to ids.NodeID) bool {
	if !s.isBacklogged.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.backlog, func(reply unsentReply) bool { return reply.to == to })
}
