package directory

import (
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// maxStateBytes bounds the saved prefix of the feed. 5,000 nodes and 10,000 shards take about 1 MiB.
	maxStateBytes = 3 << 20
	// saveBytesPerSecond spaces out the saves of a large state.
	saveBytesPerSecond = 32 << 10
)

// cache is what a node knows without asking: the feed, and the addresses,
// routes and settings that follow from it. It is saved, so a node can restart
// and serve while the system shard is down.
type cache struct {
	options   *Options
	feed      feed
	addresses addressBook
	settings  atomic.Pointer[directorypb.Settings]

	savedVersion cacheVersion
	nextSaveTime time.Duration
	// lastRemovalTime is a time.Duration; see Service.GetLastRemovalTime.
	lastRemovalTime atomic.Int64
}

// cacheVersion changes whenever the state is worth saving again.
type cacheVersion struct {
	revision, systemGeneration, learnCount uint64
}

func newCache(options *Options, state *directorypb.State) *cache {
	c := &cache{options: options}
	c.addresses.nodes, c.addresses.learned = map[ids.NodeID]*directorypb.Entry{}, map[ids.NodeID]string{}
	c.applyPage(state.Page)
	options.Routes.Update(state.SystemRoute)
	for _, node := range append(slices.Clip(state.Addresses), options.Self) {
		c.addresses.learn(ids.NodeID(node.Id), node.Address)
	}
	c.savedVersion = c.getVersion()
	return c
}

// applyPage reports whether page advanced the feed.
func (c *cache) applyPage(page *directorypb.Page) bool {
	revision := c.feed.revision
	for _, entry := range c.feed.append(page) {
		switch {
		case entry.Node != nil:
			if entry.Node.State == pb.Node_STATE_REMOVED && !c.addresses.isRemoved(ids.NodeID(entry.Node.Id)) {
				c.lastRemovalTime.Store(int64(c.options.Runtime.Elapsed()))
			}
			c.addresses.register(entry)
			if entry.IsRetired && c.options.OnNodeRetired != nil {
				c.options.OnNodeRetired(ids.NodeID(entry.Node.Id))
			}
			if entry.Node.Id == c.options.Self.Id && entry.Node.State == pb.Node_STATE_REMOVED {
				c.options.Logger.Error("this node was removed from the cluster and will get no replicas; "+
					"stop it, or empty its data directory to join under a new ID", "node", entry.Node.Id)
			}
		case entry.Route != nil:
			c.options.Routes.Update(entry.Route)
		case entry.Settings != nil:
			if c.settings.Swap(entry.Settings).GetVersion() != entry.Settings.Version {
				c.nextSaveTime = 0 // Until the version is saved, a restart counts as a reboot.
			}
			c.options.Host.RaiseDiskVersion(ids.DecodeClusterVersion(entry.Settings.TargetVersion))
		}
	}
	c.feed.compactIfDue(c.options.Routes)
	return c.feed.revision > revision
}

func (c *cache) getSystemRoute() *pb.Route { return c.options.Routes.Get(ids.SystemShard) }

func (c *cache) getVersion() cacheVersion {
	return cacheVersion{c.feed.revision, c.getSystemRoute().GetShard().GetGeneration(), c.addresses.learnCount.Load()}
}

func (c *cache) saveIfDue() {
	now, version := c.options.Runtime.Elapsed(), c.getVersion()
	if version == c.savedVersion || now < c.nextSaveTime {
		return
	}
	state := c.encodeState()
	c.options.Host.SaveState(state)
	c.savedVersion, c.nextSaveTime = version, now+time.Duration(len(state))*time.Second/saveBytesPerSecond
}

// encodeState returns an Options.State from which a node can find the system
// shard, even if the feed is cut short.
func (c *cache) encodeState() []byte {
	state := &directorypb.State{Format: format, Page: c.feed.getPage(0, maxStateBytes), SystemRoute: c.getSystemRoute()}
	nodeIDs := c.addresses.listLearned()
	for _, replica := range state.SystemRoute.GetShard().GetReplicas() {
		nodeIDs = append(nodeIDs, replica.NodeID())
	}
	for _, id := range nodeIDs {
		state.Addresses = append(state.Addresses, &pb.Node{Id: uint64(id), Address: c.addresses.get(id)})
	}
	return encode(state)
}
