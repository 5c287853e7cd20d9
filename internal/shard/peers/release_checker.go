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
	// IsNodeDead reports whether the registry marks a node as dead.
	IsNodeDead func(ids.NodeID) bool

	mu          sync.Mutex
	nodes       map[ids.NodeID]*nodeRelease
	isUpgraded  bool
	cacheExpiry time.Duration
}

type nodeRelease struct {
	hasReplied, isUpgraded      bool
	isRegisteredAsUpgraded      bool
	nextPingTime, replyDeadline time.Duration
}

// IsClusterUpgraded reports whether every node to which a shard could move can restore the value of a conflict.
// A node that has not replied counts as an earlier release until it is suspected, or for silenceTimeout,
// unless the registry marks it as upgraded or dead.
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
		if ids.NodeID(node.Id) != c.Tracker.Self && c.mayRunEarlierRelease(node, now) {
			c.isUpgraded = false
		}
	}
	return c.isUpgraded
}

func (c *ReleaseChecker) mayRunEarlierRelease(record *pb.Node, now time.Duration) bool {
	id := ids.NodeID(record.Id)
	// Only a change of the record supersedes a reply, because the registry may lag behind a rollback.
	if isUpgraded := record.RestoresConflictValues; c.nodes[id] == nil || c.nodes[id].isRegisteredAsUpgraded != isUpgraded {
		c.nodes[id] = &nodeRelease{isUpgraded: isUpgraded, isRegisteredAsUpgraded: isUpgraded, replyDeadline: now + silenceTimeout}
	}
	node, t := c.nodes[id], c.Tracker
	isDead := c.IsNodeDead(id)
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
	return !node.isUpgraded && (node.hasReplied || !isDead && p.isLive() && now < node.replyDeadline)
}
