package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// storage implements raft.Storage.
type storage struct {
	Log
	initial raftlog.HardState
	applied Applied
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{
		Term: new(uint64(s.initial.Term)), Vote: new(uint64(s.initial.Vote)), Commit: new(uint64(s.initial.Commit)),
	}
	return hardState, DescribeConfiguration(s.applied.Shard), nil
}

// Snapshot returns metadata only. The MsgSnap that carries it starts a file
// transfer, and the receiver takes the real index from the files.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) { return s.applied.describeSnapshot(), nil }

func (a Applied) describeSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(a.Entry.Index)), Term: new(uint64(a.Entry.Term)), ConfState: DescribeConfiguration(a.Shard),
	}}
}
