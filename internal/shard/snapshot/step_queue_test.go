package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// slowDiskStream reads at bytesPerSecond.
type slowDiskStream struct {
	*fakeStream
	bytesPerSecond int
}

func (s slowDiskStream) ReadContent(buffer []byte) error {
	s.sender.options.Runtime.(*sim.Process).Sleep(time.Duration(len(buffer)) * time.Second / time.Duration(s.bytesPerSecond))
	return s.fakeStream.ReadContent(buffer)
}

const slowStreamFileCount = 8

// sendFromSlowDisk starts a transfer to each of learners in turn.
func sendFromSlowDisk(t *testing.T, bytesPerSecond int, learners ...*pb.Replica) (f *fixture, transfers []*Transfer) {
	f = newFixture(t, 1)
	f.receiver.options.BytesPerSecond = 4 << 30
	for _, learner := range learners {
		stream := slowDiskStream{&fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, slowStreamFileCount)}, bytesPerSecond}
		transfers = append(transfers, f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7, Replicas: []*pb.Replica{learner}}},
			func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(error) {}))
		f.RunFor(time.Millisecond)
	}
	return f, transfers
}

func TestStreamsOfOneDiskEndInTurn(t *testing.T) {
	f, transfers := sendFromSlowDisk(t, 32<<20, &pb.Replica{Deferrable: true}, &pb.Replica{Urgent: true}, &pb.Replica{Urgent: true}, &pb.Replica{})
	var endSeconds []float64
	for _, index := range []int{1, 2, 3, 0} {
		require.True(t, f.RunUntil(func() bool {
			byteCount, _ := transfers[index].GetProgress()
			return int(byteCount) == slowStreamFileCount*len(files["e.sst"])
		}, time.Minute))
		endSeconds = append(endSeconds, f.Elapsed().Seconds())
	}
	require.InDeltaSlice(t, []float64{1, 2, 3, 4}, endSeconds, 0.45, "%v", endSeconds)
}

func TestYoungerStreamMakesProgress(t *testing.T) {
	f, transfers := sendFromSlowDisk(t, 1<<20, &pb.Replica{Urgent: true}, &pb.Replica{})
	f.RunFor(24 * time.Second) // The older one needs 32 s.
	byteCount, _ := transfers[1].GetProgress()
	require.Positive(t, byteCount)
}
