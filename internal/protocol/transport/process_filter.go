package transport

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A release of cluster version 1 names its process only in pings, and the node judges its disk by the
// last of them. The peer's address may lead to another process, on another copy of that disk. So the control
// lane identifies the process of each connection with a probe, and sends it no Raft message that was meant for another.

// processProbeInterval is the least time between two probes on a connection. A reply can be lost.
const processProbeInterval = 50 * time.Millisecond

// deliverMessages updates the boot IDs only once the handler has seen the ping that names them.
func (c *connection) deliverMessages(messages []*peerpb.Message) {
	p := c.peer
	if c.isDuplex || !slices.ContainsFunc(messages, func(message *peerpb.Message) bool { return message.Ping != nil }) {
		c.transport.handler.Receive(p.id, messages)
		return
	}
	control, bootID, answersProbe := p.lanes[controlLane].getConnection(), uint64(0), false
	for _, message := range messages {
		if ping := message.Ping; ping != nil {
			bootID, answersProbe = ping.BootId, answersProbe || control != nil && ping.RequesterBootId == control.id
		}
	}
	p.pingMutex.Lock()
	defer p.pingMutex.Unlock()
	if p.lastBootID.Load() != bootID {
		p.lastBootID.Store(0)
	}
	c.transport.handler.Receive(p.id, messages)
	if p.lastBootID.Store(bootID); answersProbe {
		control.reachedBootID.Store(bootID)
	}
}

// permitsMessage is false for a Raft message, or a query of the peer's guard, unless c reaches the process that it is meant for.
func (c *connection) permitsMessage(queued queuedMessage) bool {
	switch message := queued.message.Replica; {
	case c.isDuplex || message == nil:
		return true
	case message.RecoveryQuery.GetGuardedNodeId() == uint64(c.peer.id):
		return message.RecoveryQuery.GuardedBootId == c.reachedBootID.Load()
	case message.Raft.GetCheckedBootId() != 0 && message.Raft.CheckedBootId != queued.bootID:
		return false // The process changed between the replica's check and Send.
	default:
		return message.Raft == nil || queued.bootID != 0 && queued.bootID == c.reachedBootID.Load()
	}
}

// addProbeLocked puts a probe first in batch, if one is due. The reply repeats the probe's BootId.
func (c *connection) addProbeLocked(batch *peerpb.MessageBatch) {
	if c.isDuplex || c.reachedBootID.Load() != 0 {
		return
	}
	if now := c.transport.getElapsed(); now >= c.nextProbeTime {
		c.nextProbeTime = now + processProbeInterval
		batch.Messages = slices.Insert(batch.Messages, 0, &peerpb.Message{Ping: &peerpb.Ping{BootId: c.id}})
	}
}
