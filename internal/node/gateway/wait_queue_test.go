package gateway

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestWaitingRequestDoesNotRetainItsBatch(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{1, 2, 3}
	batch, request := make([]byte, 64<<10), newPut(10, "")
	request.Txn.Mutations[0].Key = batch[:copy(batch, "seat")]
	weakBatch := weak.Make(&batch[0])
	f.submit(request)
	runtime.GC()
	require.Nil(t, weakBatch.Value())

	f.unreachable = nil
	message := f.takeMessage(1)
	require.Equal(t, "seat", string(listRequests(message.Forward)[0].FirstKey()))
	f.answer(message, applied)
	f.requireOutcomes(map[uint64]pb.Outcome{10: pb.Outcome_OUTCOME_APPLIED})
}
