package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// The simulation has no connections. TestEntryCheckedForOneProcessDoesNotReachNext covers the transport's use of the field.
func TestRaftMessageNamesProcessForWhichItWasChecked(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader)
		s.transferLeader(s.parentID, s.leader)
		var bootID, checkedBootID uint64
		s.Network.Drop(func(p *Packet) bool {
			if p.From == s.follower && p.Message.Ping != nil {
				bootID = p.Message.Ping.BootId
			} else if raft := p.Message.Replica.GetRaft(); raft != nil && p.From == s.leader && p.To == s.follower {
				checkedBootID = raft.CheckedBootId
			}
			return false
		})
		for _, version := range []ids.ClusterVersion{ids.ClusterVersion1, ids.MaxClusterVersion, ids.ClusterVersion1} {
			s.installReleases(version, s.follower)
			s.RunFor(2 * time.Second)
			s.put(leftKey, "1")
			if version == ids.MaxClusterVersion {
				bootID = math.MaxUint64
			}
			s.NotZero(checkedBootID)
			s.Equal(bootID, checkedBootID)
		}
	}, withFirstClusterVersion)
}
