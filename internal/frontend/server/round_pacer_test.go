package server

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestRoundIntervalFollowsTheWriteRate(t *testing.T) {
	var pacer roundPacer
	now := time.Now()
	require.Zero(t, pacer.getInterval(now))
	offerRequests := func(request *pb.Request, rate float64) time.Duration {
		pacer.countWrites(slices.Repeat([]*pb.Request{request}, int(rate*rateWindow.Seconds())))
		now = now.Add(rateWindow)
		return pacer.getInterval(now)
	}
	write, read := &pb.Request{Txn: &pb.TxnRequest{}}, &pb.Request{Get: &pb.BatchGetRequest{}}
	require.Zero(t, offerRequests(write, minPacedRate))
	require.Equal(t, maxRoundInterval/2, offerRequests(write, (minPacedRate+maxPacedRate)/2))
	require.Equal(t, maxRoundInterval, offerRequests(write, 5*maxPacedRate))
	require.Zero(t, offerRequests(read, maxPacedRate))

	offerRequests(write, maxPacedRate)
	require.Zero(t, pacer.getInterval(now.Add(time.Second)), "the first request after a surge must not wait")
}
