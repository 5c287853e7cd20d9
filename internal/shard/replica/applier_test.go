package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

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
		_, _, _, err = decodeLoggedEntry(&raftpb.Entry{Term: new(uint64(1)), Data: evaluator.FinishEntry(command)})
		return err
	}
	unknownCut := protowire.AppendVarint(protowire.AppendTag(nil, cutField, protowire.VarintType), 99)

	require.NoError(t, decodeCommand(nil))
	require.NoError(t, decodeCommand(encodeMessage(splitBeginField, nil)))
	require.ErrorContains(t, decodeCommand(encodeMessage(unknownField, nil)), "Control has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, encodeMessage(unknownField, nil))), "Split has field 999")
	require.ErrorContains(t, decodeCommand(encodeMessage(splitBeginField, unknownCut)), "has value 99")
}
