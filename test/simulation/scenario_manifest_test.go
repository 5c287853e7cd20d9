package simulation

import (
	"path"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

var eachCut = map[string]pb.Cut{"link": pb.Cut_CUT_LINK, "copy": pb.Cut_CUT_COPY}

// waitForRepair returns once m has replaced a stopped replica. The log can
// also rebuild one whose MANIFEST describes an older, intact state.
func (s *scenario) waitForRepair(m *Machine) {
	s.WaitUntil(m.Name+" repairs a replica", func() bool {
		return s.failpointCounts[m]["snapshot.install.after"]+s.failpointCounts[m]["reinstate.before"] > 0
	})
}

// requireChildrenFromOwnFiles checks that m's children have their rows after a restart, and without a snapshot.
func (s *scenario) requireChildrenFromOwnFiles(m *Machine, split *pb.Split) {
	s.waitForParentDeletion(s.Machines...)
	m.Kill()
	m.Start()
	s.waitUntilHealthy()
	s.transferLeader(split.LeftId, m)
	s.transferLeader(split.RightId, m)
	s.requireValue(leftKey, "0")
	s.requireValue(rightKey, "0")
	s.Zero(s.failpointCounts[m]["snapshot.install.after"] + s.failpointCounts[m]["reinstate.before"])
}

// A link cut, to which a failed copy falls back, reads no MANIFEST of the parent.
func TestSplitKeepsRowsOfReplicaWithReplacedManifest(t *testing.T) {
	runScenarios(t, eachCut, func(s *scenario, cut pb.Cut) {
		s.replaceManifest(s.leader, s.listStores(s.leader, s.parentID)[0])
		s.putRows(200)
		command := s.NewSplitCommand(splitKey, cut)
		command.GetSplit().Verify = false
		result, err := s.leader.ExecuteCommand(command)
		s.NoError(err)
		s.requireChildrenFromOwnFiles(s.leader, result.Split.Split)
	})
}

func TestSplitKeepsRowsOfReplicaWithDamagedManifest(t *testing.T) {
	runScenarios(t, eachCut, func(s *scenario, cut pb.Cut) {
		s.putRows(200)
		s.NoError(s.follower.Disk.CorruptByte(findManifest(s.follower, s.listStores(s.follower, s.parentID)[0]), 20))
		s.requireChildrenFromOwnFiles(s.follower, s.Split(splitKey, cut))
	})
}

// repairDuringCopyCut keeps the cutover waiting until the checkpoint of a copy cut has led to the repair of m.
func (s *scenario) repairDuringCopyCut(m *Machine) {
	reports := s.Network.Hold(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
	split := s.Split(splitKey, pb.Cut_CUT_COPY)
	s.waitForRepair(m)
	reports.Release()
	s.waitForChildren(split)
	s.waitForParentDeletion(s.Machines...)
	s.waitUntilHealthy()
}

func TestSplitRebuildsReplicaWithReplacedManifest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.replaceManifest(s.follower, s.listStores(s.follower, s.parentID)[0])
		s.putRows(200)
		s.repairDuringCopyCut(s.follower)
		s.requireValue(leftKey, "0")
		s.requireValue(rightKey, "0")
	})
}

func TestReplicaWithReplacedManifestSendsEveryRow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.replaceManifest(s.leader, s.listStores(s.leader, s.parentID)[0])
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.putRows(200)
		s.RunFor(time.Second)
		s.moveReplica(s.parentID, s.other, s.spare)
		s.transferLeader(s.parentID, s.spare)
		s.requireValue(leftKey, "1")
		// A copy cut finds the replaced file, as a restart would not.
		s.repairDuringCopyCut(s.leader)
	}, withNodeCount(4))
}

func TestSplitRebuildsReplicaWithDamagedManifest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(200)
		s.NoError(s.follower.Disk.CorruptByte(findManifest(s.follower, s.listStores(s.follower, s.parentID)[0]), 20))
		s.repairDuringCopyCut(s.follower)
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	})
}

func TestChildThatDiffersFromItsParentIsRebuilt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(200)
		release := s.leader.Stall("copy.create.before")
		split := s.Split(splitKey, pb.Cut_CUT_COPY)
		s.waitForFailpoint(s.leader, "copy.create.before")
		// A valid table with the wrong rows passes every checksum.
		directory := path.Join(scenarioLayout.Split(ids.SplitID(split.Id)), "copy")
		s.NoError(s.leader.Disk.Remove(path.Join(directory, "1-0")))
		s.NoError(s.leader.Disk.Link(path.Join(directory, "0-0"), path.Join(directory, "1-0")))
		s.splitIDs = nil // the mismatch is expected
		snapshots := s.Network.Drop(isSnapshot)
		release()
		s.RunFor(20 * time.Second)
		s.NotEmpty(s.findUnavailableReason(s.leader, split.RightId), "files that verify do not clear wrong rows")
		snapshots.Release()
		s.waitForFailpoint(s.leader, "snapshot.install.after")
		s.Contains(s.leader.Node().GetVerification(split.Id).Error, "differs from its parent")
		s.Equal(1, s.countSnapshots(s.leader))
	})
}

func TestMergeOfChildThatDiffersFromItsParentIsRebuilt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(200)
		release, resumeVerification := s.leader.Stall("copy.create.before"), s.leader.Stall("split.verify.before")
		split := s.Split(splitKey, pb.Cut_CUT_COPY)
		s.waitForFailpoint(s.leader, "copy.create.before")
		directory := path.Join(scenarioLayout.Split(ids.SplitID(split.Id)), "copy")
		s.NoError(s.leader.Disk.Remove(path.Join(directory, "1-0")))
		s.NoError(s.leader.Disk.Link(path.Join(directory, "0-0"), path.Join(directory, "1-0")))
		s.splitIDs = nil // the mismatch is expected
		release()
		s.waitForChildren(split)
		s.mergeUntilDone(splitKey)
		s.waitForFailpoint(s.leader, "merge.record.after")
		resumeVerification()
		s.waitForFailpoint(s.leader, "snapshot.install.after")
		s.requireValue(rightKey, "0")
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion(ids.FeatureMerge) })
}
