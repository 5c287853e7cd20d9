package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// decideUpgrade returns the settings of the next step toward goal, or why none is possible.
//
// The cluster version rises in two durable steps. Once every node is live on a release
// that knows goal, it becomes the target: each node then raises its disk version,
// which an older release refuses to open, and no older release may join. Once
// every node has reported that, it becomes the version. A node can thus return
// to the older release until the first step, and none can after the second.
func decideUpgrade(
	settings *directorypb.Settings, goal ids.ClusterVersion, members []*member, now time.Duration,
) (next *directorypb.Settings, blockedReason string) {
	version, target := ids.DecodeClusterVersion(settings.Version), ids.DecodeClusterVersion(settings.TargetVersion)
	if version >= max(goal, target) {
		return nil, ""
	}
	for _, m := range members {
		switch {
		case m.State == pb.Node_STATE_REMOVED:
		case target > version && m.diskVersion < target:
			return nil, fmt.Sprintf("node %d has not raised its data directory to version %d; no node can roll back any more",
				m.Id, target)
		case target > version:
		case ids.DecodeClusterVersion(m.MaxClusterVersion) < goal:
			return nil, fmt.Sprintf("node %d last ran a release that lacks version %d", m.Id, goal)
		case !m.hasReported:
			return nil, fmt.Sprintf("node %d has not reported its release", m.Id)
		case !m.isLive(now):
			return nil, fmt.Sprintf("node %d is not live", m.Id)
		}
	}
	switch next = settings.CloneVT(); {
	case target > version:
		next.Version = uint32(target)
	case settings.AutomationFrozen:
		return nil, "automation is frozen"
	default:
		next.TargetVersion = uint32(goal)
	}
	return next, ""
}

func (l *leader) decideUpgrade() (next *directorypb.Settings, blockedReason string) {
	return decideUpgrade(l.settings, ids.DecodeClusterVersion(l.service.options.Self.MaxClusterVersion), l.registry.members,
		l.service.getElapsed())
}

// advanceUpgrade takes the next step, if there is one. The first ends the rollback, so it waits for
// a new report from every node: one that has just failed still counts as live, and would block the second.
func (l *leader) advanceUpgrade(now time.Duration) {
	next, _ := l.decideUpgrade()
	if next == nil {
		l.upgradeReadyTime = 0
		return
	}
	l.upgradeReadyTime = cmp.Or(l.upgradeReadyTime, now)
	isSilent := func(m *member) bool { return m.State != pb.Node_STATE_REMOVED && m.reportTime < l.upgradeReadyTime }
	if next.TargetVersion > l.settings.TargetVersion && slices.ContainsFunc(l.registry.members, isSilent) {
		return
	}
	l.service.options.Logger.Info("upgrading the cluster", "target_version", next.TargetVersion,
		"version", ids.DecodeClusterVersion(next.Version))
	l.setSettings(next)
}

// checkRelease refuses a node whose release cannot read what the cluster may write.
func checkRelease(settings *directorypb.Settings, node *pb.Node) error {
	if known := ids.DecodeClusterVersion(node.MaxClusterVersion); known < ids.DecodeClusterVersion(settings.TargetVersion) {
		return fmt.Errorf("the release of node %s knows cluster version %d, but the cluster requires %d; upgrade the node",
			node.Address, known, settings.TargetVersion)
	}
	return nil
}

// GetClusterVersion returns the version whose commands and formats this node may
// start to use. It can lag, so a node must accept whatever its release knows.
func (s *Service) GetClusterVersion() ids.ClusterVersion {
	return min(ids.DecodeClusterVersion(s.cache.settings.Load().GetVersion()), s.options.Host.GetDiskVersion())
}

// DecodeSavedVersion returns the cluster version that an Options.State records.
func DecodeSavedVersion(encodedState []byte) ids.ClusterVersion {
	var state directorypb.State
	_ = state.UnmarshalVT(encodedState) // New reports the error.
	var version uint32
	for _, entry := range state.Page.GetEntries() {
		version = max(version, entry.Settings.GetVersion())
	}
	return ids.DecodeClusterVersion(version)
}
