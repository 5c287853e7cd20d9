package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
)

type recordedCall struct {
	Call
	request  *pb.Request
	response *pb.Response
}

func (c *recordedCall) Request() *pb.Request          { return c.request }
func (c *recordedCall) Respond(response *pb.Response) { c.response = response }
func (*recordedCall) GetSize() int                    { return 0 }
func (*recordedCall) GetDeadline() admission.Deadline { return admission.Deadline{} }

func TestShedderRefusesOnlyWritesOfItsOwnShard(t *testing.T) {
	write := &recordedCall{request: &pb.Request{Txn: &pb.TxnRequest{}}}
	read := &recordedCall{request: &pb.Request{Get: &pb.BatchGetRequest{}}}
	var r Replica
	r.view.Store(&View{IsLeader: true})
	require.Len(t, r.shedWrites([]Call{write, read}), 2)

	queue := admission.NewWriteQueue[Call](budget.NewPool(1 << 20))
	require.Nil(t, queue.Push(write))
	queue.Update(0, 0, time.Second)
	require.NotNil(t, queue.Push(write))
	r.shedder.policy.Store(queue.CopyPolicy())
	require.Equal(t, []Call{read}, r.shedWrites([]Call{write, read}))
	require.Equal(t, admission.OverloadedFailure, write.response.Failure)
	require.Nil(t, read.response)
	require.EqualValues(t, 1, r.shedder.shedCount.Load())

	r.view.Store(&View{IsLeader: true, IsFrozen: true})
	require.Nil(t, r.ShedWrite(0, 0, true), "the write belongs to a child")
}

func TestSizeCountsEveryKindOfLoad(t *testing.T) {
	records := []*pb.Record{{Value: make([]byte, 1<<20)}}
	for _, load := range []*pb.LoadRequest{{Records: records}, {ConditionalRecords: records}} {
		require.Greater(t, EstimateSize(&pb.Request{Load: load}), 1<<20)
	}
}
