package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

func TestWriteGuardsStayBoundedAndOmitNoWrite(t *testing.T) {
	const restoreID = 7
	e := NewEvaluator(1, Base{Retries: &RetryTable{}})
	step := &pb.RestoreStep{Action: pb.RestoreStep_ACTION_GUARD, Fence: &pb.RestoreFence{RestoreId: restoreID}}
	random, markID := rand.New(rand.NewPCG(1, 1)), binary.BigEndian.AppendUint64(nil, restoreID)
	var written [][]byte
	for index := range 2 * maxWriteGuardCount {
		if index%100 == 0 { // A resumed restore forgets no write.
			require.Nil(t, e.changeWriteGuards(step, keys.Range{Start: []byte{0}}))
			require.True(t, index > maxWriteGuardCount/3 || !e.txns.IsWrittenSinceGuard([]byte("5"), markID))
		}
		written = append(written, fmt.Appendf(nil, "%06d%*s", random.IntN(1e6), random.IntN(2*maxGuardKeyBytes), ""))
		e.putRecord(hashKey(written[index]), record{})
	}
	require.LessOrEqual(t, e.txns.CountWriteGuards(), maxWriteGuardCount+1)
	decoded, err := txntable.Decode(txntable.Merge(e.txns, e.txns, []byte("5")).Encode())
	require.NoError(t, err)
	for _, key := range written {
		require.True(t, decoded.IsWrittenSinceGuard(key, markID))
		require.False(t, decoded.IsWrittenSinceGuard(key, []byte("mark of an import")))
	}
	step.Action = pb.RestoreStep_ACTION_UNGUARD
	require.Nil(t, e.changeWriteGuards(step, keys.Range{}))
	require.False(t, e.txns.HasWriteGuards())
}

func TestManyWritesOfSomePrefixesLeaveOthersUnwritten(t *testing.T) {
	const restoreID = 7
	e := NewEvaluator(1, Base{Retries: &RetryTable{}})
	step := &pb.RestoreStep{Action: pb.RestoreStep_ACTION_GUARD, Fence: &pb.RestoreFence{RestoreId: restoreID}}
	require.Nil(t, e.changeWriteGuards(step, keys.Range{Start: []byte{0}}))
	random, markID := rand.New(rand.NewPCG(1, 1)), binary.BigEndian.AppendUint64(nil, restoreID)
	for index := range 10 * maxWriteGuardCount {
		for _, key := range [][]byte{fmt.Appendf(nil, "health/%09d", index), fmt.Appendf(nil, "session/%016x", random.Uint64())} {
			e.putRecord(hashKey(key), record{})
			require.True(t, e.txns.IsWrittenSinceGuard(key, markID))
		}
	}
	for _, key := range []string{"cart/1", "order/1", "seat/1", "ticket/1"} {
		require.False(t, e.txns.IsWrittenSinceGuard([]byte(key), markID), key)
	}
}
