// Package fragments keeps one large Raft append from blocking a slow link.
//
// The append travels in fragments, of which only a window is unacknowledged. The window
// keeps the link's queue short, so heartbeats and other shards' entries pass between them.
//
// Fragments serve isolated appends, and a short burst on a link that has proven slow. A stream of large appends either fits the link, or
// must cost its sender the leadership, so it is sent whole. To the layers above, a fragmented
// append is one that the network has delayed. See journal/bug-load-25-large-frame-deposes-leader.md.
package fragments

import (
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// An append is large if its entries have minLargeBytes. As many more behind it are a stream, unless the link is congested.
	minLargeBytes = 128 << 10
	// maxQueuedBytes holds two entries with the largest value.
	maxQueuedBytes = 2<<20 + minLargeBytes
	// A stream ends once it has had no large append for streamTimeout.
	streamTimeout = time.Second
	// A link that acknowledges no fragment for acknowledgementTimeout has lost one, or cannot carry heartbeats either.
	acknowledgementTimeout = 500 * time.Millisecond
	// maxQueueDuration bounds the wait of a shard's later writes, which another leader might spare them.
	maxQueueDuration = 3500 * time.Millisecond
)

// Sender is safe for concurrent use.
type Sender struct {
	Runtime env.Runtime
	// Transmit may lose the message, and must not call the Sender.
	Transmit func(ids.NodeID, *peerpb.Message) bool
	// MayDelay reports whether the shard's appends may wait for fragments. It must not call the Sender.
	MayDelay func(ids.ShardID) bool

	mutex sync.Mutex
	links map[ids.NodeID]*link
}

// link is the state for a peer that has recently been sent a large append.
type link struct {
	peer ids.NodeID
	// queue is empty, or holds the append of transfer, and then the later ones that are large, or follow one of their shard.
	queue       []queuedAppend
	queuedBytes int
	transfer    *transfer
	// Until streamEnd, large appends are sent whole.
	streamEnd time.Duration
}

type queuedAppend struct {
	message    *peerpb.Message
	shard      ids.ShardID
	entryBytes int
	arrival    time.Duration
}

// Send transmits message, now or later. The appends of each shard stay in order, and other messages may overtake them.
func (s *Sender) Send(to ids.NodeID, message *peerpb.Message) {
	if raftpb.MessageType(message.Replica.GetRaft().GetType()) != raftpb.MsgApp || !s.enqueueAppend(to, message) {
		s.Transmit(to, message)
	}
}

func (s *Sender) enqueueAppend(to ids.NodeID, message *peerpb.Message) (isQueued bool) {
	next := queuedAppend{message: message, shard: ids.ShardID(message.Replica.ShardId)}
	for _, entry := range message.Replica.Raft.Entries {
		next.entryBytes += len(entry.Data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := s.links[to]
	if next.entryBytes < minLargeBytes && (l == nil || !l.hasAppendOf(next.shard)) {
		return false
	}
	if l == nil {
		l = s.addLink(to)
	}
	if next.arrival = s.Runtime.Elapsed(); next.arrival < l.streamEnd {
		l.streamEnd = next.arrival + streamTimeout
		return false
	}
	l.queue, l.queuedBytes = append(l.queue, next), l.queuedBytes+next.entryBytes
	if l.queuedBytes >= l.getQueueLimit() || !s.MayDelay(next.shard) {
		s.startStream(l)
	} else if l.transfer == nil {
		s.startTransfer(l)
	}
	return true
}

func (l *link) hasAppendOf(shard ids.ShardID) bool {
	return slices.ContainsFunc(l.queue, func(queued queuedAppend) bool { return queued.shard == shard })
}

// getQueueLimit returns the queuedBytes from which the appends are a stream.
func (l *link) getQueueLimit() int {
	if l.transfer != nil && l.transfer.isCongested {
		return maxQueuedBytes
	}
	return min(l.queue[0].entryBytes+minLargeBytes, maxQueuedBytes)
}

func (s *Sender) addLink(peer ids.NodeID) *link {
	if s.links == nil {
		s.links = make(map[ids.NodeID]*link)
	}
	s.links[peer] = &link{peer: peer}
	return s.links[peer]
}

func (s *Sender) startTransfer(l *link) {
	l.transfer = newTransfer(s.Runtime.Uint64(), l.queue[0].message, s.Runtime.Elapsed())
	s.fillWindow(l)
}

func (s *Sender) fillWindow(l *link) {
	for l.transfer.canSend() {
		s.Transmit(l.peer, l.transfer.takeFragment(fragmentBytes, s.Runtime.Elapsed()))
	}
	switch {
	case l.transfer.countUnsentBytes() > 0:
	case l.transfer.isCongested: // The next large append needs fragments too.
		s.startNextTransfer(l)
	default:
		s.startStream(l)
	}
}

// startNextTransfer follows a finished transfer. It transmits the queue up to its next large append.
func (s *Sender) startNextTransfer(l *link) {
	l.transfer = nil
	for l.removeFirst(); len(l.queue) > 0 && l.queue[0].entryBytes < minLargeBytes; l.removeFirst() {
		s.Transmit(l.peer, l.queue[0].message)
	}
	if len(l.queue) > 0 {
		s.startTransfer(l)
	}
}

func (l *link) removeFirst() {
	l.queuedBytes -= l.queue[0].entryBytes
	l.queue = slices.Delete(l.queue, 0, 1)
}

// startStream transmits the whole queue.
func (s *Sender) startStream(l *link) {
	now := s.Runtime.Elapsed()
	if l.transfer != nil {
		if l.queue = l.queue[1:]; l.transfer.countUnsentBytes() > 0 {
			s.Transmit(l.peer, l.transfer.takeFragment(l.transfer.countUnsentBytes(), now))
		}
	}
	for _, queued := range l.queue {
		s.Transmit(l.peer, queued.message)
	}
	*l = link{peer: l.peer, streamEnd: now + streamTimeout}
}

// ReceiveReply takes a peer's reply to a fragment.
func (s *Sender) ReceiveReply(from ids.NodeID, reply *peerpb.FragmentReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch l := s.links[from]; {
	case l == nil || l.transfer == nil || l.transfer.id != reply.TransferId:
	case reply.HasGap:
		l.transfer = nil
		s.startStream(l)
	default:
		l.transfer.acknowledgeFragment(s.Runtime.Elapsed())
		s.fillWindow(l)
	}
}

// Tick enforces the timeouts and MayDelay.
func (s *Sender) Tick() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range slices.Sorted(maps.Keys(s.links)) {
		switch l, now := s.links[peer], s.Runtime.Elapsed(); {
		case l.transfer == nil && now >= l.streamEnd:
			delete(s.links, peer)
		case l.transfer == nil:
		case now-l.transfer.progressTime >= acknowledgementTimeout, now-l.queue[0].arrival >= maxQueueDuration,
			slices.ContainsFunc(l.queue, func(queued queuedAppend) bool { return !s.MayDelay(queued.shard) }):
			s.startStream(l)
		}
	}
}

// GetQueuedBytes returns the size of the entries in the appends that wait for fragments to peer.
func (s *Sender) GetQueuedBytes(peer ids.NodeID) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l := s.links[peer]; l != nil {
		return l.queuedBytes
	}
	return 0
}
