package peers

import (
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// releaseCacheDuration bounds the rate at which a ReleaseChecker lists the nodes.
const releaseCacheDuration = 10 * time.Millisecond

// ReleaseChecker extends Tracker.HasEarlierRelease to the nodes that share no shard with this one.
// It pings those only while it is called. It is safe for concurrent use.
type ReleaseChecker struct {
	Tracker *Tracker
	// ListNodes returns the registered nodes.
	ListNodes func() []*pb.Node

	mu          sync.Mutex
	nodes       map[ids.NodeID]*nodeRelease
	isUpgraded  bool
	cacheExpiry time.Duration
}

type nodeRelease struct {
	hasReplied, isUpgraded      bool
	nextPingTime, replyDeadline time.Duration
}

// IsClusterUpgraded reports whether every node to which a shard could move can restore the value of a conflict.
// A node that has not replied counts as an earlier release until it is suspected, or for silenceTimeout.
func (c *ReleaseChecker) IsClusterUpgraded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.Tracker.Runtime.Elapsed()
	if now < c.cacheExpiry {
		return c.isUpgraded
	}
	if c.nodes == nil {
		c.nodes = make(map[ids.NodeID]*nodeRelease)
	}
	// The Tracker deletes a transient peer with its reply, so a longer interval between calls is no evidence of silence.
	if interval := now - c.cacheExpiry; interval > pingInterval {
		for _, node := range c.nodes {
			node.replyDeadline += interval
		}
	}
	nodes := c.ListNodes()
	c.isUpgraded, c.cacheExpiry = len(nodes) > 0, now+releaseCacheDuration
	for _, node := range nodes {
		if id := ids.NodeID(node.Id); id != c.Tracker.Self && c.mayRunEarlierRelease(id, now) {
			c.isUpgraded = false
		}
	}
	return c.isUpgraded
}

func (c *ReleaseChecker) mayRunEarlierRelease(id ids.NodeID, now time.Duration) bool {
	if c.nodes[id] == nil {
		c.nodes[id] = &nodeRelease{replyDeadline: now + silenceTimeout}
	}
	node, t := c.nodes[id], c.Tracker
	t.mu.Lock()
	defer t.unlock()
	p := t.findOrAddPeerLocked(id)
	if p.bootID != 0 {
		node.hasReplied, node.isUpgraded = true, p.restoresConflictValues
	}
	if p.referenceCount == 0 && now >= node.nextPingTime {
		node.nextPingTime = now + pingInterval
		t.sendPingLocked(id, p, t.stampPingLocked())
	}
	return !node.isUpgraded && (node.hasReplied || p.isLive() && now < node.replyDeadline)
}
