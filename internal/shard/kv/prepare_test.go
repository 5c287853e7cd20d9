package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func prepareWrite(request *pb.Request) *PreparedWrite {
	var preparer Preparer
	preparer.ReserveWrite(request)
	return preparer.PrepareWrite(request)
}

func TestWritesOfOneBatchArePreparedAsIfAlone(t *testing.T) {
	swap := newHold("p#a", time.Hour)
	swap.Conditions = append(swap.Conditions, newHold("p#b", 0).Conditions...)
	requests := []*pb.Request{{Txn: swap}, {Load: &pb.LoadRequest{}}, {Txn: newIncrement("c", 1)}, {Txn: newHold("d", 0)}}
	var preparer Preparer
	var expected, actual []*PreparedWrite
	for _, request := range requests {
		preparer.ReserveWrite(request)
	}
	for _, request := range requests {
		expected, actual = append(expected, prepareWrite(request)), append(actual, preparer.PrepareWrite(request))
	}
	require.Equal(t, expected, actual)
	require.Equal(t, hashKey([]byte("p#b")), actual[0].conditions[1].hashedKey)
}
