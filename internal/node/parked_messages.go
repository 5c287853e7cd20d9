package node

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	maxParkedMessages = 1024
	maxParkedBytes    = 16 << 20
	parkTimeout       = time.Second
)

// parkedMessages holds early messages for children that are about to start, so that
// a child's first entry or election does not wait for a timeout.
type parkedMessages struct {
	messages  []parkedMessage
	byteCount int
}

type parkedMessage struct {
	from    ids.NodeID
	message *peerpb.ReplicaMessage
	time    time.Duration
}

// add drops message if there is no room.
func (p *parkedMessages) add(from ids.NodeID, message *peerpb.ReplicaMessage, now time.Duration) {
	if len(p.messages) < maxParkedMessages && p.byteCount < maxParkedBytes {
		p.messages = append(p.messages, parkedMessage{from, message, now})
		p.byteCount += message.SizeVT()
	}
}

// deliver passes the messages for one replica to receive, in order.
func (p *parkedMessages) deliver(shard ids.ShardID, id ids.ReplicaID, receive func(ids.NodeID, *peerpb.ReplicaMessage)) {
	p.remove(func(parked parkedMessage) bool {
		isForReplica := ids.ShardID(parked.message.ShardId) == shard && ids.ReplicaID(parked.message.ToReplicaId) == id
		if isForReplica {
			receive(parked.from, parked.message)
		}
		return isForReplica
	})
}

func (p *parkedMessages) expire(now time.Duration) {
	p.remove(func(parked parkedMessage) bool { return now-parked.time > parkTimeout })
}

func (p *parkedMessages) remove(isRemoved func(parkedMessage) bool) {
	p.messages = slices.DeleteFunc(p.messages, func(parked parkedMessage) bool {
		if !isRemoved(parked) {
			return false
		}
		p.byteCount -= parked.message.SizeVT()
		return true
	})
}
