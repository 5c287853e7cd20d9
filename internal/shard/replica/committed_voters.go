package replica

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// FindCommittedVoters returns a descriptor that has the voters as of index commit, without applying
// any entry. applied is the descriptor at index after, or a later one. It may read the disk.
//
// A logged change has no effect if it has lost a race with a split. That cannot happen to one that adds
// or drops a voter: the mover proposes it only during a move, with every earlier control entry applied.
func FindCommittedVoters(log *raftlog.Group, applied *pb.Shard, after, commit ids.Index) (*pb.Shard, error) {
	logged, err := listLoggedDescriptors(log, after, commit)
	if err != nil {
		return nil, err
	}
	shard := applied
	for _, next := range logged {
		if next.GetGeneration() > shard.Generation && !slices.Equal(listVoterIDs(next), listVoterIDs(shard)) {
			shard = next
		}
	}
	return shard, nil
}

// listLoggedDescriptors returns the descriptor, or nil, of each change of members in (after, through]. It may read the disk.
func listLoggedDescriptors(log *raftlog.Group, after, through ids.Index) (descriptors []*pb.Shard, _ error) {
	for _, index := range log.ListChanges(after, through) {
		entries, err := log.Entries(uint64(index), uint64(index)+1, 0)
		if err != nil {
			return nil, err
		}
		command, err := statemachine.DecodeCommand(entries[0])
		if err != nil {
			return nil, err
		}
		descriptors = append(descriptors, command.Control.GetMembership())
	}
	return descriptors, nil
}

func listVoterIDs(shard *pb.Shard) (voterIDs []ids.ReplicaID) {
	for _, member := range shard.Replicas {
		if member.IsVoter() {
			voterIDs = append(voterIDs, member.ReplicaID())
		}
	}
	return voterIDs
}
