package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// findFinalRate runs two transfers in a row, from a node whose delay getDelay derives from the rate.
func findFinalRate(operationsPerInterval uint64, getDelay func(rate int64) time.Duration) (rate int64) {
	var monitor delayMonitor
	var transfer pacer
	for interval := range uint64(200) {
		if interval == 100 {
			transfer = pacer{}
		}
		hasBegun := interval >= 20
		monitor.addSample(Foreground{Delay: getDelay(rate), OperationCount: interval * operationsPerInterval}, hasBegun, time.Duration(interval)*repeatInterval)
		if hasBegun {
			transfer.update(monitor.getPace(), peerpb.SnapshotPace_SNAPSHOT_PACE_UNLIMITED, float64(rate))
			rate = transfer.getRate(4 << 30)
		}
	}
	return rate
}

func TestRateFollowsTheDelayOfRequests(t *testing.T) {
	getDelay := func(rate int64) time.Duration {
		return time.Millisecond + time.Duration(rate)*time.Millisecond/(400<<20)
	}
	require.InEpsilon(t, 400<<20, findFinalRate(100, getDelay), 1-rateDecrease)
	require.EqualValues(t, 4<<30, findFinalRate(0, getDelay))
	require.EqualValues(t, minBytesPerSecond, findFinalRate(100, func(rate int64) time.Duration { return time.Duration(rate) }))
}

func TestDelayAtEitherEndSlowsTheTransfer(t *testing.T) {
	for _, isSenderDelayed := range []bool{false, true} {
		f := newFixture(t, 1)
		delayed := map[bool]*Manager{false: f.receiver, true: f.sender}[isSenderDelayed]
		f.receiver.options.BytesPerSecond = 8 << 20
		stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 3)}
		transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}},
			func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(error) {})
		f.RunFor(repeatInterval / 2)
		delayed.ObserveForeground(Foreground{Delay: time.Second, OperationCount: 1000})
		f.RunFor(4 * repeatInterval)
		require.EqualValues(t, minBytesPerSecond, f.receiver.transfers[transfer.id].end.(*receiver).pacer.getRate(1<<30))
	}
}

func TestUrgentLearnerIsNotPaced(t *testing.T) {
	durations := map[bool]time.Duration{}
	for _, isUrgent := range []bool{false, true} {
		f := newFixture(t, 1)
		f.receiver.options.BytesPerSecond = 4 << 30
		stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 8)}
		offer := &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7, Replicas: []*pb.Replica{{ReplicaId: 4, Urgent: isUrgent}}}, ToReplicaId: 4}
		transfer := f.sender.Send(receiverID, offer, func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(error) {})
		require.True(t, f.RunUntil(func() bool {
			byteCount, _ := transfer.GetProgress()
			return int(byteCount) == 8*len(files["e.sst"])
		}, time.Minute))
		durations[isUrgent] = f.Elapsed()
	}
	require.Less(t, durations[true], durations[false]/2)
}

func TestSnapshotIsNotPacedWhileItBlocksCommits(t *testing.T) {
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = 4 << 30
	f.intercept = func(message *peerpb.SnapshotMessage) int { return map[bool]int{true: 1}[message.Chunk == nil] }
	transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}}, func(_ bool, opened func(Stream, error)) {
		opened(&fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 100)}, nil)
	}, func(error) {})
	for _, blocksCommits := range []bool{false, true, false} {
		transfer.SetBlocksCommits(blocksCommits)
		f.RunFor(2 * repeatInterval)
		require.Equal(t, blocksCommits, f.receiver.transfers[transfer.id].end.(*receiver).getRate() == 4<<30)
	}
}

func TestSenderWaitExcludesTheReceiversOwnPace(t *testing.T) {
	for _, isSenderSlow := range []bool{false, true} {
		f := newFixture(t, 1)
		if isSenderSlow {
			f.maxDelay = 200 * time.Millisecond
		} else {
			f.receiver.options.BytesPerSecond = 1 << 20
		}
		stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 100)}
		transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}},
			func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(error) {})
		f.RunFor(4 * time.Second)
		require.InDelta(t, map[bool]float64{true: 3.2}[isSenderSlow], transfer.GetSenderWait().Seconds(), 0.8)
	}
}
