package node

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	membershipCheckInterval = 250 * time.Millisecond
	// minPingedNodes is the number of lowest IDs that each unconfirmed node pings, besides the members of its shards.
	minPingedNodes = 8
	// delegationTimeout is how long a node leaves the other pings to a node with a lower ID that has answered.
	delegationTimeout = 2 * time.Second
	// noticeTimeout is how long a node that has not rebooted waits for a notice of its retirement.
	noticeTimeout = 2 * time.Second
	// membershipReportDelay keeps the check of an ordinary start out of the replicas' status.
	membershipReportDelay = time.Second
	// maxNamedNodes bounds the list of silent nodes in a replica's status.
	maxNamedNodes = 16
)

// membershipCheck keeps retired nodes from forming a majority among themselves. Any other node refuses them.
//
// A node may have been retired while it was stopped or paused, so it is then unconfirmed, and two unconfirmed
// nodes exchange no Raft message. A node that knows of the retirement answers no ping. So a node is confirmed by
// the answer of one confirmed node, or by those of over two thirds of the nodes that its registry does not mark as dead.
//
// Operators power nodes off before they retire them. So only a node that has rebooted waits without limit.
// Any other is confirmed after noticeTimeout, and a restart or pause needs no more than each shard's majority.
//
// See journal/bug-recover-1-retired-majority.md.
type membershipCheck struct {
	node          *Node
	isUnconfirmed atomic.Bool
	// lastRunTime is a recent Runtime.Elapsed. It is stored only after any pause before it has been handled.
	lastRunTime atomic.Int64

	mu sync.Mutex
	// answeredIDs have answered a ping that was sent at or after startTime.
	answeredIDs   map[ids.NodeID]bool
	startTime     time.Duration
	delegationEnd time.Duration
	pingedCount   int

	// nextPingTime belongs to sendDuePings.
	nextPingTime time.Duration
}

// start needs no check for a directory that this process has created, and has just given its node ID.
func (c *membershipCheck) start(n *Node) {
	c.node = n
	c.lastRunTime.Store(int64(n.shared.Runtime.Elapsed()))
	if n.isNewDirectory {
		c.confirm()
	} else {
		c.beginCheck()
	}
}

// confirm reports whether the node was unconfirmed.
func (c *membershipCheck) confirm() bool {
	if c.hasRebooted() {
		c.node.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.IsUnconfirmedSinceReboot = false })
		})
	}
	return c.isUnconfirmed.Swap(false)
}

func (c *membershipCheck) hasRebooted() bool {
	return c.node.shared.Catalog.Identity().IsUnconfirmedSinceReboot
}

func (c *membershipCheck) beginCheck() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answeredIDs = map[ids.NodeID]bool{c.node.shared.NodeID: true}
	c.startTime, c.pingedCount = c.node.shared.Runtime.Elapsed(), minPingedNodes
	if len(c.listAwaitedNodesLocked()) == 0 {
		c.confirm()
	} else {
		c.isUnconfirmed.Store(true)
	}
}

// detectPause must precede the handling of messages.
func (c *membershipCheck) detectPause() {
	last := time.Duration(c.lastRunTime.Load())
	now := c.node.shared.Runtime.Elapsed()
	if now-last >= shardrecovery.MinSilence {
		c.beginCheck()
	}
	if now-last >= membershipCheckInterval/2 {
		c.lastRunTime.Store(int64(now))
	}
}

// listAwaitedNodesLocked returns the nodes that have not answered, or nil if enough have.
func (c *membershipCheck) listAwaitedNodesLocked() []ids.NodeID {
	expected := c.listExpectedNodes()
	expectedCount := len(expected)
	if silent := slices.DeleteFunc(expected, func(id ids.NodeID) bool { return c.answeredIDs[id] }); 3*len(silent) >= expectedCount {
		return silent
	}
	return nil
}

func (c *membershipCheck) listExpectedNodes() []ids.NodeID {
	return slices.DeleteFunc(c.node.directory.ListPresumedLiveNodes(), c.node.fence.Load().ExcludesNode)
}

// permitMessage reports whether message may be handled. Recovery queries may, so that confirm-disk has their replies.
func (c *membershipCheck) permitMessage(from ids.NodeID, message *peerpb.Message) bool {
	if !c.isUnconfirmed.Load() {
		return true
	}
	for _, ping := range []*peerpb.Ping{message.Ping, message.CarriedPing} {
		if ping.GetIsReply() && ping.RequesterBootId == c.node.shared.Peers.GetBootID() {
			c.addAnswer(from, ping, message.IsSenderUnconfirmed)
		}
	}
	return !c.isUnconfirmed.Load() || !message.IsSenderUnconfirmed ||
		message.Replica == nil || message.Replica.RecoveryQuery != nil || message.Replica.RecoveryReply != nil
}

func (c *membershipCheck) addAnswer(from ids.NodeID, reply *peerpb.Ping, isSenderUnconfirmed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Duration(reply.SentNanos) < c.startTime {
		return
	}
	if from < c.node.shared.NodeID {
		c.delegationEnd = c.node.shared.Runtime.Elapsed() + delegationTimeout
	}
	isFirstAnswer := !c.answeredIDs[from]
	c.answeredIDs[from] = true
	if !isSenderUnconfirmed || isFirstAnswer && len(c.listAwaitedNodesLocked()) == 0 {
		c.confirm()
	}
}

// getServingReplica returns the local replica of shard, or nil. It withholds an unconfirmed node's sole voter, which needs no message to serve,
// and a stuck replica, whose View is stale and which would hold every request.
func (n *Node) getServingReplica(shard ids.ShardID) *replica.Replica {
	r := n.replicas.get(shard)
	if r != nil && r.IsStuck() {
		return nil
	}
	if r != nil && recovery.IsSoleVoter(r.View().Shard, r.ID()) {
		if n.membership.detectPause(); n.membership.isUnconfirmed.Load() {
			return nil
		}
	}
	return r
}

// sendDuePings runs at each tick. It leaves it to the lowest running ID to ping all nodes, because each of those pings opens a connection.
func (c *membershipCheck) sendDuePings() {
	now := c.node.shared.Runtime.Elapsed()
	if c.detectPause(); !c.isUnconfirmed.Load() || now < c.nextPingTime {
		return
	}
	c.nextPingTime = now + membershipCheckInterval
	c.mu.Lock()
	if len(c.listAwaitedNodesLocked()) == 0 || !c.hasRebooted() && now >= c.startTime+noticeTimeout {
		c.confirm()
	}
	if now < c.delegationEnd {
		c.pingedCount = minPingedNodes
	}
	expected := c.listExpectedNodes()
	targets := expected[:min(c.pingedCount, len(expected))]
	c.pingedCount = max(2*len(targets), minPingedNodes)
	c.mu.Unlock()
	for _, id := range targets {
		if id != c.node.shared.NodeID {
			c.node.shared.Peers.SendPing(id)
		}
	}
}

// describeWait returns why the node is unconfirmed, or "".
func (c *membershipCheck) describeWait() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isUnconfirmed.Load() || !c.hasRebooted() || c.node.shared.Runtime.Elapsed() < c.startTime+membershipReportDelay {
		return ""
	}
	silent := c.listAwaitedNodesLocked()
	names := fmt.Sprint(silent[:min(len(silent), maxNamedNodes)])
	if len(silent) > maxNamedNodes {
		names += fmt.Sprintf(" and %d others", len(silent)-maxNamedNodes)
	}
	return fmt.Sprintf("node %d cannot tell whether 'shard recover' has retired it, because nodes %s have not answered; "+
		"if it has not, run 'splitkv node confirm-disk'", c.node.shared.NodeID, names)
}
