package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
)

func TestUnknownControlCommandIsNeverSkipped(t *testing.T) {
	const splitBeginField, cutField, unknownField = 1, 7, 999
	encodeMessage := func(number protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
	}
	decodeCommand := func(command []byte) error {
		retries, err := kv.DecodeRetryTable(nil)
		require.NoError(t, err)
		evaluator := kv.NewEvaluator(1, kv.Base{Retries: retries})
		evaluator.BeginEntry(1, kv.TimeBounds{})
		_, err = DecodeCommand(&raftpb.Entry{Term: new(uint64(1)), Data: evaluator.FinishEntry(command)})
		return err
	}
	unknownCut := protowire.AppendVarint(protowire.AppendTag(nil, cutField, protowire.VarintType), 99)

	require.NoError(t, decodeCommand(nil))
	require.NoError(t, decodeCommand(encodeMessage(splitBeginField, nil)))
	require.ErrorContains(t, decodeCommand(encodeMessage(unknownField, nil)), "Control has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, encodeMessage(unknownField, nil))), "Split has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, unknownCut)), "has value 99")
}

func FuzzDecodeCommand(f *testing.F) {
	retries, err := kv.DecodeRetryTable(nil)
	require.NoError(f, err)
	command, err := (&statepb.Control{Command: &statepb.Control_Membership{Membership: &pb.Shard{Id: 2}}}).MarshalVT()
	require.NoError(f, err)
	evaluator := kv.NewEvaluator(1, kv.Base{Retries: retries})
	evaluator.BeginEntry(1, kv.TimeBounds{})
	f.Add(int32(raftpb.EntryNormal), evaluator.FinishEntry(command))
	f.Add(int32(raftpb.EntryConfChangeV2), []byte{})
	f.Fuzz(func(t *testing.T, entryType int32, data []byte) {
		command, err := DecodeCommand(&raftpb.Entry{Term: new(uint64(1)), Type: new(raftpb.EntryType(entryType)), Data: data})
		if err == nil && command.Control != nil {
			require.Empty(t, command.Control.ProtoReflect().GetUnknown())
		}
	})
}

func TestMembershipChangeAppliesOnlyToItsGenerationAndOutsideASplit(t *testing.T) {
	members := &pb.Shard{Id: 2, Generation: 5}
	command := &Command{Control: &statepb.Control{Command: &statepb.Control_Membership{Membership: members}}, Change: &raftpb.ConfChangeV2{}}
	applied := Applied{Shard: &pb.Shard{Id: 2, Generation: 4}, LogTime: 7}
	next := applied.Advance(command)
	require.Same(t, members, next.Shard)
	require.EqualValues(t, 7, next.LogTime)

	applied.Split = &pb.Split{ParentId: 2, State: pb.Split_STATE_RUNNING}
	require.Same(t, applied.Shard, applied.Advance(command).Shard)
	applied.Split, applied.Shard.Generation = nil, 3
	require.Same(t, applied.Shard, applied.Advance(command).Shard)
}
