package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

type recordedCall struct {
	Call
	request  *pb.Request
	response *pb.Response
}

func (c *recordedCall) Request() *pb.Request          { return c.request }
func (c *recordedCall) Respond(response *pb.Response) { c.response = response }

func TestShedderRefusesOnlyWrites(t *testing.T) {
	write := &recordedCall{request: &pb.Request{Txn: &pb.TxnRequest{}}}
	read := &recordedCall{request: &pb.Request{Get: &pb.BatchGetRequest{}}}
	var shedder writeShedder
	require.Len(t, shedder.shedWrites([]Call{write, read}), 2)

	shedder.isOn.Store(true)
	require.Equal(t, []Call{read}, shedder.shedWrites([]Call{write, read}))
	require.Equal(t, pb.Failure_REASON_OVERLOADED, write.response.Failure.Reason)
	require.Nil(t, read.response)
	require.EqualValues(t, 1, shedder.shedCount.Load())
}
